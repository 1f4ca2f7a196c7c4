# What the console and the metrics are tested with. Part of ../servers.

# promtool's package is unpacked and not installed, because up to Debian 12 installing it would start Prometheus.
watching_install() {
    command -v chromedriver > /dev/null || apt_install chromium chromium-driver fonts-dejavu-core
    if [ -x "$home/promtool" ]; then return; fi
    local unpacked package=prometheus
    apt-cache show "$package" &> /dev/null || apt_install
    if apt-cache show promtool 2> /dev/null | grep -q .; then package=promtool; fi
    unpacked=$(mktemp -d)
    (cd "$unpacked" && apt-get download -qq "$package")
    dpkg-deb --extract "$unpacked"/*.deb "$unpacked"
    mv "$unpacked/usr/bin/promtool" "$home/promtool"
    rm -rf "$unpacked"
}
