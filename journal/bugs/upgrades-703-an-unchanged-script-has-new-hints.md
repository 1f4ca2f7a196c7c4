# upgrades-703: an unchanged script seems to have new hints

**Found by** a test that moved stopped jobs from f3504233 to the next release, with real processes, at 28064712. It was in no release.

**Showed.** A state's class had `spent: int`, which held a float, and another field whose type was imported under `TYPE_CHECKING`. The same script failed under the new release with "Card.spent has a float, and its type is now int". The stopping point was kept. If the other field's hint can be evaluated, or both runs are of the new release, the job goes on.

**Cause.** f3504233 noted none of a class's hints if one could not be evaluated. `of_fields` in `python/tarn/_hints.py` now gives the others. `Fitting` in `_fitting.py` takes each part that the former plan lacks for a changed one, and checks it strictly.

**Fix.** If the former plan has none of the fields of a class that has such a hint, they do not count as changed.

**Test.** `test_a_class_whose_hints_an_earlier_release_could_not_note_has_not_changed`.
