# moto from PyPI: an S3 server that takes any credentials. It forgets everything when it stops, and has no bucket
# until one is made with `PUT /BUCKET`. Part of ../servers.

s3_default_port() { echo 19000; }

# The packages go in a plain folder, because a virtual environment cannot be moved.
s3_install() {
    if [ -d "$home/moto" ]; then return; fi
    python3 -c 'import ensurepip' 2> /dev/null || apt_install python3-venv
    echo "servers: fetching moto"
    rm -rf "$home/moto.partial" "$home/pip"
    python3 -m venv "$home/pip"
    "$home/pip/bin/pip" install --quiet --disable-pip-version-check --no-compile --target "$home/moto.partial" \
        'moto[s3]~=5.2' flask flask-cors
    rm -rf "$home/pip"
    mv "$home/moto.partial" "$home/moto"
}

s3_launch() {
    [ "$count" = 1 ] || fail "s3 has only one member"
    PYTHONPATH=$home/moto launch python3 -m moto.server --host "$(address 1)" --port "$port"
}

s3_ready() { listening 1; }
