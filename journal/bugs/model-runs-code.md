# model-runs-code: the admin token could run code on the workers

**Found by** a reading of the page on models, which admitted it, and then a test on the real programs.

**Showed.** A pickle that was given to `tarn model set` made a folder on each worker.

**Cause.** The job's loader was called on whatever had been sent.

**Fix.** Every file is first loaded as a candidate, even for a job that has failed. While a Python loader reads a candidate, an audit hook refuses `pickle.find_class`, unless the job says `trust_senders=True`.
A file that has been accepted is loaded with no guard, so one that f3504233 set goes on, and nothing new is stored. For that reason a loader that catches the refusal fails all the same.

| option | verdict |
| --- | --- |
| Signed files | It needs a new credential. The first guess was that nothing less would do, since Tarn cannot see what a loader does. Python tells it |
| Allow the names that the job's own file uses | No job would need a change. But one such name as `getattr` reaches any function, so it would only look safe |
| Refuse every name | Chosen. A pickle of plain lists and numbers names none, and passes |

**Test.** [`test_pickled_models.py`](../../python/tests/test_pickled_models.py). It shows an accepted pickle by one that was set with trust, and not by one that f3504233 set.

**Cost.** A job that sets scikit-learn's models needs the new argument. A worker that has been sent a file keeps the hook, which Python calls at each audited event, such as `id` or `open`.

**Left.** A loader that unpickles on another thread, or runs its file by other means, and any loader in Rust.
