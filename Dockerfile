# An image with `tarn` and one of this workspace's jobs, which is its entry point:
#
#   docker build --build-arg JOB=kestrel -t kestrel .
#   docker run kestrel describe
FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends libclang-dev && rm -rf /var/lib/apt/lists/*
WORKDIR /source
COPY . .
ARG JOB=kestrel
RUN cargo build --release --locked -p tarn-cli -p "$JOB" \
    && install -D --strip target/release/tarn /out/tarn \
    && install -D --strip "target/release/$JOB" /out/job

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates tini && rm -rf /var/lib/apt/lists/* \
    && install -d -o 10001 -g 10001 /data
COPY --from=build /out/ /usr/local/bin/
USER 10001:10001
ENV TARN_DIR=/data
# A worker that must get out of the way kills itself, which process 1 cannot do.
ENTRYPOINT ["tini", "--", "job"]
