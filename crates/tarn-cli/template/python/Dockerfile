# An image for Tarn's Helm chart. The job is its entry point, and it has the tarn command too.
#
#   docker build -t my-image:1 .
FROM python:3.11-slim-trixie
RUN apt-get update && apt-get install -y --no-install-recommends tini && rm -rf /var/lib/apt/lists/* \
    && install -d -o 10001 -g 10001 /data
WORKDIR /job
COPY vendor vendor
COPY requirements.txt .
RUN pip install --no-cache-dir vendor/*.whl --requirement requirements.txt
COPY --chown=10001:10001 . .
USER 10001:10001
ENV TARN_DIR=/data
# A worker that must get out of the way kills itself, which process 1 cannot do.
ENTRYPOINT ["tini", "--", "python", "job.py"]
