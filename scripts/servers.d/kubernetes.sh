# What deploy/tests makes a Kubernetes from: conda-forge's Kubernetes and Helm, and Debian's containerd and tini.
# Part of ../servers.

# Debian's packages are unpacked and not installed, because installing containerd would start a system service.
kubernetes_install() {
    local folder=$home/kubernetes package
    dpkg-query --status iproute2 openssl gcc &> /dev/null || apt_install iproute2 openssl gcc
    if [ -x "$folder/usr/bin/tini" ]; then return; fi
    command -v micromamba > /dev/null || fail "Kubernetes comes from conda-forge; install micromamba first"
    echo "servers: fetching Kubernetes"
    micromamba create --yes --quiet --prefix "$folder" --channel conda-forge \
        kubernetes-{server,node,client}=1.34 kubernetes-helm runc cni-plugins
    apt-cache show containerd &> /dev/null || apt_install
    for package in containerd tini; do
        (cd "$folder" && apt-get download -qq "$package" && dpkg-deb --extract "$package"_*.deb . && rm "$package"_*.deb)
    done
}
