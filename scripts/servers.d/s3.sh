# moto from PyPI: an S3 server that takes any credentials. It forgets everything when it stops, and has no bucket
# until one is made with `PUT /BUCKET`. Part of ../servers.

s3_default_port() { echo 19000; }

s3_install() { pip_install moto 'moto[s3]~=5.2' flask flask-cors; }

s3_launch() {
    [ "$count" = 1 ] || fail "s3 has only one member"
    PYTHONPATH=$home/moto launch python3 -m moto.server --host "$(address 1)" --port "$port"
}

s3_ready() { listening 1; }
