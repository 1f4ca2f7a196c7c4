# Checking a Python job's state in an upgrade

## The problem

The manual promised a pause of about a second. A trial of 519d9e4a changed only a model's file, and output stopped for 3.6 s with a million keys, 13.6 s with four million and 26.5 s with eight.

A plan cannot vouch for Python's values, so each task tries all its rows on the new code before it takes a step, while the old code can still come back.
With 4,000,000 keys on two workers, `perf` showed that taking 8.3 s of a pause of 9.1 s. Of its samples, 78% were in the Python interpreter, and 15% in all of Tarn's own code, which includes reading the rows.
Each row's key was decoded twice, encoded again and given to Python, and so was its value once.

## The options

| option | why not, or what it costs |
| --- | --- |
| Try a sample of the rows | The value that does not fit is typically a rare one |
| Skip the check if the hints are the same | A class that is gone, or a member that an enum has lost, need be in no hint |
| Note in each cut which classes have been stored | No row is read. But it adds to every write, changes stored bytes, and says nothing of a changed hint |
| Check the last checkpoint while the old version runs, and in the pause only the files that are newer | The pause no longer grows, unless a compaction comes between. The new process must open the state of tasks that it has not been given yet |
| **Decode one value of each form** | Every row is still read |

A *form* is a value's types and classes in their places, without its numbers and texts. A list or a dictionary counts as the set of its parts' forms. It is hashed straight from the stored bytes, and no object is made.
The checks of hints go by types alone, so they lose nothing. Where contents do decide, they are part of the form: an enum's member, a zone's name, a Protobuf message, the names of attributes that are no fields,
a dictionary's keys if a `TypedDict` is in a changed hint, and in a key anything that has one spelling for several values. Arrays that share memory are always decoded.

What is no longer found is a descriptor or a `__hash__` of the new code's that refuses only some values of one form. That fails when the key comes.

## The result

The worst wait of a probe, in one run each, of the same optimised build on four crowded cores. The trial's script was used, with a hook for the profiler.

| keys | each row decoded | one of each form |
| --- | --- | --- |
| 4,000 | | 0.3 s |
| 4,000,000 | 9.1 s | 1.4 s |
| 8,000,000 | 21.0 s | 2.5 s |

**The aim was a pause that does not grow with the state, and that was missed.** A row now costs 0.47 µs of a worker's time, where it cost 4.2. No sample of that span is in the interpreter, and
the largest parts are in reading and merging the state's files. To go further means not reading them, which is the fourth option.

A stage whose values each have a form of their own, as Protobuf messages do, gains nothing. Nor does a new migration, which is still tried on every value.
