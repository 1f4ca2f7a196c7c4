# MinIO from the Go proxy: an S3 server that keeps its objects on disk. To keep the newest through a power cut, that disk
# must be mounted with `dirsync`. Its one bucket is `checkpoints`, its key `tarn` and its secret `tarn-secret`. Part of
# ../servers.

minio_default_port() { echo 19000; }

minio_install() {
    if [ -x "$home/minio" ]; then return; fi
    command -v go > /dev/null || fail "building MinIO needs Go 1.24 or later on the PATH"
    echo "servers: building MinIO"
    GOBIN=$home CGO_ENABLED=0 go install -ldflags '-s -w' github.com/minio/minio@v0.0.0-20260212201848-7aac2a2c5b7c
}

minio_launch() {
    [ "$count" = 1 ] || fail "minio has only one member"
    mkdir -p data/checkpoints
    # It would keep deleted objects for five minutes, which is several times a large job's state.
    MINIO_API_DELETE_CLEANUP_INTERVAL=5s MINIO_ROOT_USER=tarn MINIO_ROOT_PASSWORD=tarn-secret MINIO_BROWSER=off MINIO_UPDATE=off \
        launch "$home/minio" server data --address "$(endpoint 1)" --certs-dir certs
}

minio_ready() { grep -q '^API:' "$(folder "$1")/log"; }
