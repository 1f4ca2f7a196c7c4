# etcd from Debian. Part of ../servers.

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

etcd_launch() {
    local peers clients tls=$dir/etcd-tls flags=("${settings[@]/#/--}")
    clients=http://$(endpoint "$1")
    if $secure; then
        certify >> log 2>&1
        clients+=,https://$(endpoint "$1" 2)
        flags+=(--cert-file "$tls/server.crt" --key-file "$tls/server.key" --trusted-ca-file "$tls/ca.pem")
    fi
    peers=$(for peer in $(seq "$count"); do echo "etcd-$peer=http://$(endpoint "$peer" 1)"; done | paste -sd,)
    launch "$home/etcd" --name "etcd-$1" --data-dir data --initial-cluster "$peers" \
        --listen-client-urls "$clients" --advertise-client-urls "$clients" \
        --listen-peer-urls "http://$(endpoint "$1" 1)" --initial-advertise-peer-urls "http://$(endpoint "$1" 1)" \
        "${flags[@]}"
}

etcd_ready() { grep -q 'ready to serve client requests' "$(folder "$1")/log" && listening "$1"; }
