# PostgreSQL from Debian. Its database and its user are both `tarn`, and the password is `tarn-secret`. It refuses to
# run as root, so for root it runs as `postgres`, who must be able to reach DIR. Part of ../servers.

postgres_default_port() { echo 15432; }

postgres_bin() { find /usr/lib/postgresql -name initdb -printf '%h\n' 2> /dev/null | sort --version-sort | tail -n 1; }

postgres_install() { [ -n "$(postgres_bin)" ] || apt_install postgresql; }

postgres_launch() {
    [ "$count" = 1 ] || fail "postgres has only one member"
    local bin as=() options=()
    bin=$(postgres_bin)
    if [ "$(id -u)" = 0 ]; then
        chown postgres .
        as=(setpriv --reuid postgres --regid postgres --clear-groups)
    fi
    if [ ! -d data ]; then
        echo tarn-secret > password
        "${as[@]}" "$bin/initdb" data --username tarn --pwfile password --auth scram-sha-256 --encoding UTF8 --no-sync
        echo 'CREATE DATABASE tarn' | "${as[@]}" "$bin/postgres" --single -D data postgres
        echo 'host tarn tarn samenet scram-sha-256' >> data/pg_hba.conf
    fi >> log 2>&1
    # After a kill, its other processes take a moment to notice.
    while [ -n "$(find /proc/[0-9]*/cwd -maxdepth 0 -lname "$PWD/data" 2> /dev/null)" ]; do sleep 0.05; done
    rm -f data/postmaster.pid
    if $secure; then
        certify >> log 2>&1
        install --mode 600 --owner "$(stat --format %U .)" "$dir/postgres-tls/server.pem" server.pem
        options+=(--ssl=on "--ssl_cert_file=$PWD/server.pem" "--ssl_key_file=$PWD/server.pem")
    fi
    launch "${as[@]}" "$bin/postgres" -D data -h "$(address 1)" -p "$port" -k '' --dynamic_shared_memory_type=mmap \
        --shared_buffers=32MB "${options[@]}" "${settings[@]/#/--}"
}

postgres_ready() { grep -q 'ready to accept .*connections' "$(folder "$1")/log"; }
