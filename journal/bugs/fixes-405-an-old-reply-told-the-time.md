# fixes-405: a gateway took an old reply for the job's time

**Found** by the test of the fixes to endpoints at f791e1a9.

**Showed.** A gateway that was ten minutes slow was paused for 130 s. It heard an old reply first, and said `stored` of a request that became a dead letter.

**Cause.** Any reply counted as showing the job's time.

**Fix.** Only a reply to one of the gateway's own requests does, within 30 s of that request. Every reply still raises its stamps.

**Cost.** A new gateway says `unconfirmed` until it has had such a reply, however many it has heard for others.

**Test.** `only_a_prompt_reply_to_its_own_request_shows_the_jobs_time`, in `crates/tarn-runtime/src/gateway/line/stamper.rs`.
