"""Jobs as real processes, which are killed."""

import base64
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import urllib.request
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pytest
import tarn
from support import EXAMPLES, JOBS, PATIENCE_S, PROGRAMS, ROOT, Launcher, server, wait_for


def python(*words: object, folder: Path, input: str | None = None) -> str:
    command = [sys.executable, *map(str, words)]
    return subprocess.run(command, cwd=folder, input=input, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_the_readmes_job_runs_from_the_wheel_alone(tmp_path: Path) -> None:
    [code] = re.findall(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    assert code == (EXAMPLES / "cards.py").read_text()
    (tmp_path / "cards.py").write_text(code)
    python("-m", "venv", "new", folder=tmp_path)
    subprocess.run([tmp_path / "new/bin/pip", "install", "--quiet", *ROOT.glob("dist/tarn-*.whl")], check=True)
    with Launcher(tmp_path, "cards.py", programs=tmp_path / "new/bin") as job:
        job.await_protection()
        job.send("payments", *({"card": "4000", "cents": cents} for cents in (5, 6, 7)))
        job.kill(0)
        # Each send may go to another partition, and so overtake the last.
        job.values("verdicts", 3)
        job.send("payments", {"card": "4000", "cents": 99})
        assert [verdict["suspicious"] for verdict in job.values("verdicts", 4)] == [False, False, False, True]
        wait_for(lambda: "[5,6,7,99]" in re.sub(r"\s", "", job.tarn("state", "judge", "4000")))


@pytest.mark.parametrize("page", ["tutorial-python.md", "python.md"])
def test_the_docs_show_code_that_is_tested(page: str) -> None:
    code = "".join(path.read_text() for path in [*EXAMPLES.glob("*.py"), *Path(__file__).parent.rglob("*.py")])
    # `test_manual.py` runs the example that comes before the first section.
    sections = (ROOT / "docs" / page).read_text().partition("\n## ")[2]
    blocks = re.findall(r"```python\n(.*?)```", sections, re.DOTALL)
    assert blocks and [block for block in blocks if block not in code] == []


def test_a_set_of_records_has_the_same_order_in_every_process(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    code = (
        "class Item(tarn.Record, frozen=True): sku: str; note: object = None\nprint({Item(it) for it in 'abcdefghij'})"
    )
    monkeypatch.setenv("PYTHONHASHSEED", "0")
    # The padding moves the class even where addresses are not random.
    codes = (
        f"import tarn\npadding = [type('Pad', (), {{}}) for _ in range({count})]\n{code}" for count in (0, 50, 999)
    )
    assert len({python("-c", it, folder=tmp_path) for it in codes}) == 1


def test_a_new_project_passes_its_test(tmp_path: Path) -> None:
    subprocess.run([PROGRAMS / "tarn", "new", "--python", "visits"], cwd=tmp_path, check=True)
    assert "1 passed" in python("-m", "pytest", folder=tmp_path / "visits")
    assert json.loads(python("job.py", "describe", folder=tmp_path / "visits"))["name"] == "visits"


def test_a_models_scores_equal_those_of_a_batch_through_kills(tmp_path: Path) -> None:
    script = EXAMPLES / "scoring.py"
    python(script, "train", folder=tmp_path)
    lines = python(script, "generate", folder=tmp_path).splitlines(keepends=True)
    with Launcher(tmp_path, script) as job:
        for turn in range(4):
            job.await_protection()
            # In the middle of a flow of payments, so that the kill finds work under way.
            kill = threading.Thread(target=job.kill, args=[turn])
            for start in range(turn * 25_000, (turn + 1) * 25_000, 1000):
                job.tarn("send", "payments", input="".join(lines[start : start + 1000]))
                if start % 25_000 == 5000:
                    kill.start()
            kill.join()
        scores = "\n".join(job.lines("scores", len(lines)))
        assert (job.status()["takeovers"], job.status()["rollbacks"]) == (4, 0)
    assert "of which 100000 equal" in python(script, "compare", folder=tmp_path, input=scores)


def test_an_onnx_models_scores_equal_those_of_a_batch_through_a_kill_and_a_rollback(tmp_path: Path) -> None:
    chance, path = np.random.default_rng(0), tmp_path / "model.onnx"
    model = onnx.parser.parse_model("""<ir_version: 10, opset_import: ["": 21]>
        score (float[N, 16] rows) => (float[N, 1] scores) {
            sums = MatMul(rows, first) hidden = Tanh(sums) scores = MatMul(hidden, second)
        }""")
    for name, shape in {"first": (16, 128), "second": (128, 1)}.items():
        model.graph.initializer.append(onnx.numpy_helper.from_array(chance.standard_normal(shape, np.float32), name))
    onnx.save(model, path)
    with pytest.raises(tarn.PlanError, match="intra_op_num_threads"):
        _ = tarn.Job("careless").model(path, onnxruntime.InferenceSession).value

    rows = chance.standard_normal((6400, 16), np.float32)
    with Launcher(tmp_path, JOBS / "network.py") as job:
        job.await_protection()
        job.send("in", *rows[:3000].tolist())
        job.kill(0)
        job.send("in", *rows[3000:5000].tolist(), [1.0], *rows[5000:6000].tolist())
        job.values("out", 5000)
    with Launcher(tmp_path, JOBS / "network.py") as job:
        job.await_protection()
        job.send("in", *rows[6000:].tolist())
        scores, [letter] = job.values("out", len(rows)), job.values("failed", 1)
    assert letter["record"] == [1.0]
    session = onnxruntime.InferenceSession(path)
    batches = [session.run(None, {"rows": batch})[0] for batch in np.split(rows, 100)]
    assert sorted(scores) == sorted(np.concatenate(batches)[:, 0].tolist())


def test_python_kestrel_passes_the_checker_through_kills() -> None:
    flags = ["--kestrel", EXAMPLES / "kestrel.py", "--embedded", "--workers=3", "--rate=2000", "--faults=3"]
    command = [ROOT / "target/release/tarn-bench", "crash", *flags, "--checkpoint-interval=5s"]
    subprocess.run(list(map(str, command)), check=True, env=os.environ | {"PATH": f"{PROGRAMS}:{os.environ['PATH']}"})


def test_the_status_shows_a_traceback_and_a_fixed_script_goes_on(tmp_path: Path) -> None:
    script = Path(shutil.copy(JOBS / "shares.py", tmp_path))
    with Launcher(tmp_path, script) as job:
        job.await_protection()
        job.send("in", 4)
        assert job.values("out", 1) == [[3, "0", 1]]
        job.send("in", 0)
        error = wait_for(lambda: job.status().get("error"))
        assert error.startswith('stage "share" failed: ZeroDivisionError')
        assert re.search(r'File "shares.py", line \d+, in share\n    return 12 // people', error)
    script.write_text(script.read_text().replace("12 // people", "12 // (people or 1)"))
    with Launcher(tmp_path, script) as job:
        job.await_protection()
        assert sorted(it[0] for it in job.values("out", 2)) == [3, 12]


def test_a_change_to_a_dead_letters_line_is_refused_in_a_replay_and_allowed_after_a_stop(tmp_path: Path) -> None:
    script, flags = tmp_path / "shares.py", ["--checkpoint-interval=1h"]
    original = (JOBS / "shares.py").read_text().replace('Job("shares")', 'Job("shares", dead_letters="failed")')
    script.write_text(original)
    with Launcher(tmp_path, script, flags=flags) as job:
        job.await_protection()
        job.send("in", 4, 0)
        before = job.values("out", 1), job.values("failed", 1)
    script.write_text(original.replace("12 // people", "(12) // people"))
    with Launcher(tmp_path, script, flags=flags) as job:
        error = wait_for(lambda: job.status().get("error"))
        assert "gave different output when a step was replayed" in error
        job.send("in", 6)
        assert (job.values("out", 1), job.values("failed", 1)) == before
    script.write_text(original)
    with Launcher(tmp_path, script, flags=flags) as job:
        job.await_protection()
        job.values("out", 2)
        job.tarn("stop")
    script.write_text("\n" + original)
    with Launcher(tmp_path, script, flags=flags) as job:
        job.await_protection()
        job.send("in", 0, 12)
        assert sorted(it[0] for it in job.values("out", 3)) == [1, 2, 3]
        first, second = sorted(map(int, re.findall(r"shares.py, line (\d+)", str(job.values("failed", 2)))))
        assert second == first + 1


def test_each_primary_draws_its_own_secret_and_a_replay_has_the_same(tmp_path: Path) -> None:
    with Launcher(tmp_path, JOBS / "nonces.py", flags=["--parallelism", "1", "--checkpoint-interval", "1h"]) as job:
        job.await_protection()
        job.send("in", 1, 2)
        job.values("out", 2)
        job.kill(0)
        job.send("in", 3)
        job.values("out", 3)
    # The rollback replays every step, and would stop the job if a nonce differed.
    with Launcher(tmp_path, JOBS / "nonces.py", flags=["--parallelism", "1"]) as job:
        job.await_protection()
        job.send("in", 4)
        nonces, secrets = zip(*job.values("out", 4), strict=True)
    assert len(set(nonces)) == 4 and len(set(secrets[1:])) == 3 and {len(it) for it in secrets} == {64}


def refusal(job: Launcher, *words: object, **variables: str) -> str:
    """Starts a worker by hand, with the launcher's settings, and gives what it is said to differ in."""
    pairs = Path(f"/proc/{job.status()['workers'][0]['pid']}/environ").read_text().split("\0")
    own = {"TARN_NAME": "guest", "TARN_DIR": str(job.folder / "guest"), "TARN_EXIT_WITH_STDIN": "false"}
    # Without the launcher's copy of the job's files.
    own["PYTHONPATH"] = os.environ.get("PYTHONPATH", "")
    settings = dict(pair.split("=", 1) for pair in pairs if pair) | own | variables
    command = [sys.executable, *map(str, words), "worker"]
    done = subprocess.run(command, env=settings, cwd=job.folder, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 78, done.stderr
    return str(re.findall("differs from the running job in (.*?);", done.stderr)[-1])


def test_processes_that_differ_are_refused(tmp_path: Path) -> None:
    script, model = Path(shutil.copy(JOBS / "shares.py", tmp_path)), tmp_path / "weights"
    (tmp_path / "more/left_pad-1.0.dist-info").mkdir(parents=True)
    model.write_text("1")
    with Launcher(tmp_path, script) as job:
        job.await_protection()
        assert refusal(job, script, PYTHONPATH=str(tmp_path / "more")) == "library left_pad"
        assert refusal(job, script, PYTHONOPTIMIZE="1") == "its Python"
        assert refusal(job, script, PYTHONHASHSEED="5") == "its hash seed"
        assert refusal(job, script, OPENBLAS_CORETYPE="Nehalem") == "its processor's features"
        assert refusal(job, shutil.copy(script, tmp_path / "renamed.py")) == "its script"
        model.write_text("2")
        script.write_text(script.read_text() + "\n")
        assert refusal(job, script) == "its script, model 1 (weights)"


FEES = {
    "fees/__init__.py": "import tarn, rates\njob = tarn.Job('fees')\njob.source('in', int).map(rates.add).sink('out')\n",
    "fees/__main__.py": "from fees import job\njob.main()\n",
    "rates.py": "def add(cents): return cents + 30\n",
}


@pytest.mark.parametrize("is_zipped", [False, True])
def test_a_job_that_is_installed_or_zipped_is_known_by_its_code(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_zipped: bool
) -> None:
    folder = tmp_path / f"lib/python3.{sys.version_info.minor}/site-packages"

    def install(ending: str) -> None:
        (folder / "fees").mkdir(parents=True, exist_ok=True)
        for name, code in FEES.items():
            (folder / name).write_text(code if "main" in name else code + ending)
        shutil.make_archive(str(tmp_path / "fees"), "zip", folder)

    monkeypatch.setenv("PYTHONUSERBASE", str(tmp_path))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "fees.zip" if is_zipped else folder))
    install("")
    with Launcher(tmp_path, "-m", "fees") as job:
        job.await_protection()
        install("# Another release.\n")
        assert refusal(job, "-m", "fees") == f"module fees, {'module' if is_zipped else 'package'} rates"


TOLLS = {
    "tolls.py": """
import tarn
from tariff import base

def toll(axles):
    import surcharge
    return [base.CENTS // axles + surcharge.CENTS, __file__, base.__file__]

job = tarn.Job("tolls", dead_letters="failed")
job.source("in", int).map(toll).sink("out")
job.main()
""",
    "tariff/__init__.py": "",
    "tariff/base.py": "from .units import CENTS\n",
    "tariff/units.py": "CENTS = 100\n",
    "surcharge.py": "CENTS = 1\n",
}


@pytest.mark.parametrize("words", [["tolls.py"], ["-m", "tolls"]])
def test_processes_are_restarted_from_the_files_that_the_job_began_with(tmp_path: Path, words: list[str]) -> None:
    def write(files: dict[str, str]) -> None:
        for name, code in files.items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_text(code)

    def pids() -> set[int]:
        status = job.status()
        return {it["pid"] for it in status.get("workers", [])} if status.get("protected") else set()

    def assert_toll_after_a_restart(count: int, cents: int) -> None:
        victims = wait_for(lambda: it if len(it := pids()) == 3 else None)
        for pid in victims:
            os.kill(pid, signal.SIGKILL)
        wait_for(lambda: len(pids() - victims) == 3)
        job.send("in", 1)
        assert job.values("out", count)[count - 1] == [cents, *files]

    files = [str(tmp_path / name) for name in ("tolls.py", "tariff/base.py")]
    write(TOLLS)
    with Launcher(tmp_path, *words, flags=["--parallelism=3", "--partitions=1", "--checkpoint-interval=1h"]) as job:
        job.await_protection()
        job.send("in", 1, 0)
        assert job.values("out", 1) == [[101, *files]]
        assert "base.CENTS // axles" in str(job.values("failed", 1))
        # The replay must repeat the dead letter, with its line's number and text.
        write({"tolls.py": "an edit that is half (done", "surcharge.py": "CENTS = 2\n"})
        shutil.rmtree(tmp_path / "tariff")
        assert_toll_after_a_restart(2, 101)

        write(TOLLS | {"tariff/units.py": "CENTS = 2000\n"})
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--", "python", *words)
        (tmp_path / "tolls.py").unlink()
        assert_toll_after_a_restart(3, 2001)
        assert len(job.values("failed", 1)) == len(list(tmp_path.glob("tarn-data/kept-code-*"))) == 1


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_scripts_signal_handler_fails_no_record(tmp_path: Path, number: int) -> None:
    with Launcher(tmp_path, JOBS / "signals.py") as job:
        job.await_protection()
        job.send("in", number)
        wait_for(lambda: job.tarn("tail", "out", "--no-follow") or job.tarn("tail", "failed", "--no-follow"))
        assert not job.tarn("tail", "failed", "--no-follow")
        assert job.values("out", 1) == [2 * number]
    assert (tmp_path / "handled").exists() == (number != signal.SIGTERM)


def test_only_a_stage_that_reads_the_real_clock_is_said_to_be_unrepeatable(tmp_path: Path) -> None:
    def warnings() -> list[str]:
        job.send("in", 1)
        return [it for it in job.status()["warnings"] if "repeatable" in it]

    with Launcher(tmp_path, JOBS / "stamps.py", flags=["--parallelism=1"]) as job:
        job.await_protection()
        assert [it.split('"')[1] for it in wait_for(warnings)] == ["peek"]


def test_a_service_that_blocks_its_thread_is_named(tmp_path: Path) -> None:
    """What follows if it stays so is the engine's, and `limits.rs` tests it."""
    with Launcher(tmp_path, JOBS / "blocker.py") as job:
        job.await_protection()
        job.send("in", 1)
        wait_for(lambda: 'stage "block" has its service return' in job.log.read_text())


def test_a_service_that_crashes_is_named(tmp_path: Path) -> None:
    with Launcher(tmp_path, JOBS / "crasher.py") as job:
        job.await_protection()
        job.send("in", 1)
        wait_for(lambda: 'lost because stage "crash" crashed' in job.log.read_text())


def stat(pid: int) -> list[str]:
    """A process's state, its parent, and so on."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return ["X"]


def test_a_forked_child_ends_with_its_worker_so_that_the_next_can_start(tmp_path: Path) -> None:
    with Launcher(tmp_path, JOBS / "pool.py") as job:
        job.await_protection()
        job.send("in", 1)
        [child] = job.values("out", 1)
        worker = int(stat(child)[1])
        os.kill(worker, signal.SIGKILL)
        try:
            wait_for(lambda: stat(child)[0] in "ZX")
        except AssertionError:
            os.kill(child, signal.SIGKILL)
            raise
        wait_for(lambda: len({it["pid"] for it in job.status()["workers"]} - {worker}) == 3)


def test_a_changed_class_is_refused_until_its_state_is_migrated(tmp_path: Path) -> None:
    script = Path(shutil.copy(EXAMPLES / "cards.py", tmp_path))
    with Launcher(tmp_path, script) as job:
        job.await_protection()
        job.send("payments", *({"card": "a", "cents": cents} for cents in (5, 6, 7)))
        job.values("verdicts", 3)
        job.tarn("stop")
    script.write_text(script.read_text().replace("recent", "amounts").replace('"cards"', '"cards", version=1'))
    with Launcher(tmp_path, script) as job:
        wait_for(lambda: "job.migrate" in job.log.read_text() + str(job.status().get("error")))
    old = "class OldCard(tarn.State):\n    recent: list[int] = []\n"
    migration = 'job.migrate("judge", lambda old: Card(old.recent), since=1)\n'
    script.write_text(script.read_text().replace("job.main()", f"{old}{migration}job.main()"))
    with Launcher(tmp_path, script) as job:
        job.await_protection()
        job.send("payments", {"card": "a", "cents": 99})
        assert job.values("verdicts", 4)[-1]["suspicious"]


def test_state_that_is_rewritten_needs_no_migration_later_and_state_that_is_discarded_is_gone(tmp_path: Path) -> None:
    script, first = tmp_path / "cards.py", (EXAMPLES / "cards.py").read_text()
    later = first.replace("recent", "amounts")

    def launch(code: str, version: int, *lines: str) -> Launcher:
        code = code.replace('"cards"', f'"cards", version={version}')
        script.write_text(code.replace("job.main()", "\n".join([*lines, "job.main()"])))
        return Launcher(tmp_path, script)

    def pay(job: Launcher, card: str, *amounts: int) -> list[bool]:
        job.await_protection()
        count = len(job.tarn("tail", "verdicts", "--no-follow").splitlines())
        job.send("payments", *({"card": card, "cents": cents} for cents in amounts))
        verdicts = job.values("verdicts", count + len(amounts))
        job.tarn("stop")
        return [it["suspicious"] for it in verdicts if it["payment"] == {"card": card, "cents": amounts[-1]}]

    with launch(first, 0) as job:
        pay(job, "a", 5, 6, 7)
    old = "class OldCard(tarn.State):\n    recent: list[int] = []"
    migration = 'job.migrate("judge", lambda old: Card(old.recent), since=1)'
    with launch(later, 1, old, migration, "job.rewrite_state(since=1)") as job:
        pay(job, "b", 1)
    with launch(later, 2) as job:
        assert pay(job, "a", 99) == [True]
    with launch(later.replace("judge", "weigh"), 3) as job:
        assert job.process.wait(PATIENCE_S) != 0 and "discard" in job.log.read_text()
    # Under its first class, the stage could not even read what it kept.
    with launch(first, 3, 'job.discard("judge", since=3)') as job:
        assert pay(job, "a", 999) == [False]


def test_avro_and_protobuf_go_through_a_real_registry(tmp_path: Path) -> None:
    fields = [{"name": "shop", "type": "string"}, {"name": "cents", "type": "int"}, {"name": "gone", "type": "int"}]
    older = json.dumps({"schema": json.dumps({"type": "record", "name": "Sale", "fields": fields})}).encode()
    with server("registry", tmp_path / "registry", 27600) as address:
        url = f"http://{address}/apis/ccompat/v6"
        kind = {"content-type": "application/vnd.schemaregistry.v1+json"}
        with urllib.request.urlopen(urllib.request.Request(f"{url}/subjects/in-value/versions", older, kind)) as answer:
            message = b"\0" + json.load(answer)["id"].to_bytes(4) + b"\x02a\x0e\x02"
        # This registry stalls for many seconds when several tasks register one new schema at once.
        with Launcher(tmp_path, JOBS / "schemas.py", url, flags=["--parallelism=1"]) as job:
            job.await_protection()
            job.tarn("send", "in", input=json.dumps({"value_base64": base64.b64encode(message).decode()}))
            assert job.values("from-avro", 1) == [{"shop": "a", "cents": 7, "at": "1970-01-01T00:00:00Z"}]
            assert job.values("from-protobuf", 1) == [7]
