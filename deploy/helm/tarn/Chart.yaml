apiVersion: v2
name: tarn
description: The workers, coordinators and gateways of one Tarn job. Kafka, etcd and the object store are not included.
version: 0.2.0
appVersion: 0.1.0
