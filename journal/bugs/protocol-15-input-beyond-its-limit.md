# protocol-15: a task holds more input than its limit

**Open.** In `tarn-sim trace 40077001 --local`, task 4 holds 3,713 bytes of input, in a role that began in epoch 3,017. The run ends there, so its final output is not checked. The cause has not been traced.

**Test.** `known_issues::a_task_keeps_to_its_input_limit` is expected to fail.
