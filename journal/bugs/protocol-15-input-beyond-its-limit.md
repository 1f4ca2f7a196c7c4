# protocol-15: a task held more input than its limit

**Found by** the simulator, in seed 40077001 under local finality.

**Showed.** A sink that could not commit held 3,713 bytes of input under a limit of 1,000, after its producer had been replaced.

**Cause.** A new producer counts against its credit the frames that its predecessor sent and that still wait at the consumer. It did so once, at the consumer's first acknowledgement.
That usually comes before the replay has made those frames, so they were left out, and each successor had a whole credit more. Neither finality nor a rollback is needed for that.

**Fix.** Such a frame is also counted as the replay makes it.

**Cost.** One comparison for each frame.

**Test.** `a_task_that_is_held_up_keeps_to_its_input_limit_when_its_producer_is_replaced`, in the simulator's `memory.rs`. Without the fix, one takeover raises the input from 433 to 886 bytes.
