# etcd from Debian, which is the oldest that Tarn supports, and a current one from its Go module. Part of ../servers.

current_etcd_version=3.6.17
current_etcd=$home/etcd-$current_etcd_version

etcd_default_port() { echo 12379; }

# The package is unpacked and not installed, because installing it would start a system service.
etcd_install() {
    if [ -x "$home/etcd" ]; then return; fi
    if command -v etcd > /dev/null; then
        cp "$(command -v etcd)" "$home/etcd"
        return
    fi
    echo "servers: fetching etcd"
    local unpacked
    unpacked=$(mktemp -d)
    (cd "$unpacked" && { apt-get download -qq etcd-server || { apt_install && apt-get download -qq etcd-server; }; })
    dpkg-deb --extract "$unpacked"/*.deb "$unpacked"
    mv "$unpacked/usr/bin/etcd" "$home/etcd"
    rm -rf "$unpacked"
}

current_etcd_install() (
    if [ -x "$current_etcd" ]; then return; fi
    command -v go > /dev/null || apt_install golang-go
    echo "servers: building etcd $current_etcd_version"
    local go=go module=go.etcd.io/etcd/server/v3 scratch
    scratch=$(mktemp -d)
    trap 'rm -rf "$scratch"' EXIT
    cd "$scratch"
    # From 1.21 on, Go fetches the release that a module needs. Debian 12 has 1.19.
    if ! go env GOTOOLCHAIN | grep -q .; then
        GOBIN=$scratch go install golang.org/dl/go1.24.0@latest
        go=./go1.24.0
        $go download
    fi
    export GOTOOLCHAIN=auto GOCACHE=$scratch/cache CGO_ENABLED=0
    # `go install` refuses a module that replaces others, as this one does.
    $go mod init etcd
    $go get "$module@v$current_etcd_version"
    $go build -ldflags '-s -w' -o "$current_etcd.partial" "$module"
    mv "$current_etcd.partial" "$current_etcd"
)

etcd_launch() {
    local program=$home/etcd peers clients tls=$dir/etcd-tls flags=("${settings[@]/#/--}")
    if $current; then
        install_kind current_etcd
        program=$current_etcd
    fi
    clients=http://$(endpoint "$1")
    if $secure; then
        certify >> log 2>&1
        clients+=,https://$(endpoint "$1" 2)
        flags+=(--cert-file "$tls/server.crt" --key-file "$tls/server.key" --trusted-ca-file "$tls/ca.pem")
    fi
    peers=$(for peer in $(seq "$count"); do echo "etcd-$peer=http://$(endpoint "$peer" 1)"; done | paste -sd,)
    launch "$program" --name "etcd-$1" --data-dir data --initial-cluster "$peers" \
        --listen-client-urls "$clients" --advertise-client-urls "$clients" \
        --listen-peer-urls "http://$(endpoint "$1" 1)" --initial-advertise-peer-urls "http://$(endpoint "$1" 1)" \
        "${flags[@]}"
}

etcd_ready() { grep -q 'ready to serve client requests' "$(folder "$1")/log" && listening "$1"; }
