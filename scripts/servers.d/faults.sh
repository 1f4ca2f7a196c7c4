# What the fault suite needs to cut cables, power and disks, and to set clocks wrong. Part of ../servers.

faults_install() {
    local packages=(iproute2 nftables e2fsprogs xfsprogs libfaketime mount util-linux)
    dpkg-query --status "${packages[@]}" &> /dev/null || apt_install "${packages[@]}"
}
