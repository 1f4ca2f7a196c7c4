# waits-48: behind a proxy, a late `tarn stop` reported a failure though the job had stopped

**Showed.** In the review of [waits-24](waits-24-stop-outlasts-its-launcher.md). A caller was paused until the launcher had gone. Its proxy then answered 502, and the command failed with that.

**Cause.** The command went by the answer to `GET /end` only if nobody took its connection, or after a 503. A proxy takes every connection.

**Fix.** Once its request has been accepted, a command that changes the job takes a 502 or a 504 as it takes a server that is absent. Tarn itself gives neither.

**Test.** `so_does_a_late_caller_behind_a_proxy`, which fails without the fix.

**Cost.** Behind a proxy, such a command gives up 15 s after its server has gone for good, and not at once.
A proxy that holds back an answer's headers until its body comes makes the command ask for `/end` anew every 15 s. It was not tried behind one.

**Checked.** By an independent reading: Tarn gives no 502 or 504, neither is passed over before a first answer, and success is reported only on the server's own word.
