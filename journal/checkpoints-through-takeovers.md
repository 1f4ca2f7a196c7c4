# Checkpoints through takeovers

**The problem.** A new primary has no snapshot of an earlier cut, so every takeover or handover dropped the checkpoint that was being uploaded, and so did every
change of leader. With a pause every five seconds none ever completed, and on 200 machines three did in 330 s. Uploads had to be quick for the same reason, and
came as a burst from every worker at once.

## Options

| option | |
| --- | --- |
| Have standbys upload too | Twice the traffic and the storage, always |
| Have the successor upload the part | It would need the state as of that cut, and shares no file with the store |
| **Let the replaced primary finish** | Built. A complete cut is the same whoever stores it, so this needs no fence |

The checkpoint is in the record from when its cut is complete, and the assignment lists the workers that were replaced while they might owe a part. Uploads
belong to the worker and not to its primaries, and a state that has lost its role lives until its snapshot is written. If such a worker has died, has been
silent for five seconds, or has had two whole intervals, the checkpoint is given up and the next opens at once. One that died after storing its parts costs nothing.

## How fast to upload

The slower an upload, the less it shows in the waits, and the likelier it is to meet a crash. So it is usually slow: a quarter of the interval to write the
snapshot, and half to send the new files. The pace used to be set by the size of the *whole* snapshot, so a large state sent its small increments at the top rate. After a
checkpoint that was given up, and whenever the job stands still for one, both go as fast as they may.

The simulator's uploads take up to 300 ms and die with their worker. Its sabotage has the leader forget the replaced primaries, and a later rollback then finds a part missing.
