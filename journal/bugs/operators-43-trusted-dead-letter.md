# operators-43: `reorder` trusted what it read from a dead letter

**Showed.** It was known that a stage which changes the key's field, and then fails, left the true key waiting for good. A review tried the neighbours.

| what the stages would have done to the dead letter | what happened |
| --- | --- |
| Changed its number, or split it into several numbers or keys | The key waited for good |
| Sent it to the `reorder` by two ways, with two keys | One of the keys waited for good |
| Dropped it, as one of another kind with the same key and number | That number was passed over, and the sound record that had it came out after its successor |

Also, a record that waited in one `reorder` did not hold the read mark back. So a later `reorder` by another key gave up on it, and put it out of order.

**Cause.** Tarn [tried the job's key and number functions](../gaps-before-reorder.md) on the record as it died, and took the results for facts. The stages that it never reached may do anything to it.

**Fix.** No number is read. A key is certain only after the last `key_by`. Before that it is a guess: that key waits five seconds, and every other key 35.
A `reorder` that feeds another holds the read mark for its waiting records, for up to those 35 seconds.

| option | why not |
| --- | --- |
| Make every key suspect after any dead letter | It is simpler, and as sound. But one dead letter would leave all keys five seconds for input that is out of order, though the guess is nearly always right |
| Let other keys wait an hour | A job that tidies its keys in a `map` would be an hour behind after each dead letter. And a message that cannot be decoded already leaves all keys five seconds |
| Still pass over the guessed number at once | It saves that key five seconds, and puts it out of order when the guess is wrong |
| Watch whether each stage changes the keys of the records that pass | It calls the key's function twice for each record and stage, needs state in stages that have none, and misses a stage that changes only some keys |
| Have the guessed key's task check the guess | That task cannot tell the others |

None of these was built. The wait of 35 seconds is counted in firings of a record's timer, and not by the clock, so a long stop uses up only one of the three.

**Cost.** A dead letter now always delays its key's next records by five seconds. Once there has been one, another key's input that is over 35 seconds out of order can come out so, where it used to be waited for without end.

**Test.** `gaps::a_dead_letter_holds_no_key_back_whatever_would_have_become_of_it`, `a_dead_letter_that_would_have_been_dropped_does_not_upset_the_order`,
`a_dead_letter_that_would_have_come_under_two_keys_holds_neither_back` and `a_record_that_waits_in_an_earlier_reorder_is_waited_for`, and `test_gaps_and_tables.py`.

**Checked.** A Python job on three workers took 120,000 payments at about 3,000 a second, over uneven keys. A stage that changes both key and number made 1,186 of them dead letters.
Six workers were killed, and halfway the job was stopped, in 1.5 s, and went on with another parallelism. All 118,814 others came out once and in order, the last within 38 s of the input's end (one run).
