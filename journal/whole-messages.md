# Headers, timestamps, tombstones and tokens

Stages saw only a key and a value, and a null value looked like an empty one. The choices below were reasoned, not timed.

| question | chosen | turned down |
| --- | --- | --- |
| How a stage sees a message | One format, `WithMetadata`, that wraps any other. Records carry what they need | The stage's context. It would have to follow every record through each `key_by` |
| How headers are held | As Kafka encodes them, in the fetched buffer, and parsed on demand | A list for each message, which every job would pay to allocate |
| How a sink's frame holds them | A longer layout, only for messages that need it. A plain message has the same bytes as before | Sixteen more bytes for every message |
| The header `tarn` | A reserved name, which sources hide and sinks refuse | Telling the sink's from a user's by its value, which a copied header would defeat |
| Event time as the timestamp | `timed_sink`, so that the job can be refused before it starts on the idempotent sink | A setter on `Draft`, which would fail only at the first record |
| When an OAuth token is renewed | In the background, at half its life | When a connection needs one: a takeover would wait for the identity provider |
| A missing or refused token | The job waits and warns | Failing it, as a wrong password does. A late sidecar would then need an operator |

The idempotent sink cannot be given event time safely. A partition forgets a producer by the highest timestamp of its last
batch, and the broker takes that from the records, so a batch of old events would lift the fence.
