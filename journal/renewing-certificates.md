# Renewing certificates

## The problem

Certificates were read once, and nothing looked at their dates. Connections between a job's processes last, so a job
would run on past the expiry and fail only at its next recovery, even if the files had been renewed long before.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Read the files for each connection | Connections are made on threads that must not wait for a disk |
| Reload on a signal | Whatever renews a mounted secret sends none |
| Watch with inotify, or compare times | Kubernetes renews by moving a link to a folder, which a watch on the file misses |
| **One thread compares the contents every second** | Chosen. The files are a few kilobytes |

The whole TLS configuration is made again, authorities included, and replaces the old only if it can be used. So a new
certificate whose key has not arrived yet does no harm.

The warning starts in the last quarter of a certificate's life, and at most 30 days ahead. A fixed 30 days would never
stop warning of a certificate that lives for a week. The dates of authorities are not watched, since rustls ignores them.
