# tools-2: `tarn upgrade -- python job.py` runs the old script

**Found** by the test of upgrades at dd40b911.

**Showed.** From a new release's folder, or a new environment, the command succeeded and the old code ran on.

**Cause.** The launcher read the words in its own folder and with its own `PATH`.

**Fix.** The order has the command's folder, `PATH` and `PYTHONPATH` (`run/shell.rs`). Plain paths are made absolute, and a word that only may be one is refused if it names another file.
Running the job in the command's folder was rejected, since its settings may have relative paths too. Other variables may be secrets, and the order is a readable file.

**Cost and limits.** A bare `python` is now that of the command's shell. A file that the code itself opens is still found from the launcher's folder.

**Tests.** `test_an_upgrade_runs_the_script_and_the_modules_that_its_own_shell_would`, and the unit test of `run/shell.rs`.
