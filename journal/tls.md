# TLS between processes

## The problem

Whoever could reach a worker's port could send it frames or ask for its state. Links are read and written by the thread
that runs the rounds, with no runtime, so the usual asynchronous TLS stream does not fit them. And a job without TLS was
to pay nothing for it.

## What we did

The handshake and the greeting happen on a Tokio thread, as the greeting already did. The socket and its rustls session
are then handed together to the rounds, or to the blocking thread that copies a snapshot. No other arrangement was built.
A task in between, to encrypt and decrypt, would have made each frame cross two more threads.

Without TLS a link makes the same system calls on the same buffers as before. With it, the socket's readiness no longer
tells the whole story: a short read does not mean that nothing is left, bytes may have been read ahead during the
greeting, and bytes that were accepted may not have been sent. `HandedOver` says what a caller must do about each.

Every certificate bears the one name `tarn`, and not an address, because processes move and the greeting already says
who is who. rustls checks that name only on a server's certificate, so Tarn checks the client's itself.

## What it costs

`tarn-bench steady --rate 100000 --seconds 12 --warm-up 3s --workers 4 --cpus 26-29`, without and with `-- --tls DIR` in
turn, on a shared 32-core Xeon VM. Other work was using the same cores, so the figures are high and noisy. Each payment
puts about 0.9 kB of frames and cuts on links, and its input and verdict go through the launcher's store under TLS too.

| | CPU per payment, all processes, in µs | median wait, in ms |
| --- | --- | --- |
| plain | 17.7, 17.6, 17.2, 19.0 | 96, 68, 73, 27 |
| TLS | 20.7, 18.6, 20.6, 21.2 | 67, 74, 33, 34 |

TLS cost more CPU in each of the four pairs, by 1.0 to 3.4 µs a payment, or 6% to 20%. The waits show only how busy the
machine was. Every run's answers were correct.

Three later pairs, at 50,000 a second and commit `ea19962` with the machine busier still, were too noisy to tell: 26.1, 25.1 and
34.5 µs plain, against 27.6, 36.7 and 33.5.
