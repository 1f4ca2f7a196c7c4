"""Runs the example that each guide opens with, and checks the manual's links and flags.

A guide's opening is all that comes before its first section. A `python` block there is the file `job.py`. In a
`console` block, the lines that start with `$` are run, and the others must be printed, with `...` for anything.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from support import PROGRAMS, ROOT, SERVERS, reserve_port

PAGES = {page.name: page.read_text() for page in sorted((ROOT / "docs").glob("*.md"))}
FLAG = r"(?<![^ (|])`(--[a-z-]+)"
GUIDES = ["editing", "http", "models", "monitoring", "operations", "postgres", "python", "savepoints", "security"]
GUIDES += ["calls", "debezium", "features", "serving", "time-and-tables", "upgrading"]


def blocks(text: str, language: str) -> str:
    return "".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL))


def readmes_job() -> str:
    """The README's commands that start its job and send it a sale, and then a wait until that is safely counted."""
    commands = blocks((ROOT / "README.md").read_text(), "sh")
    start = commands[commands.index("tarn run --dir tarn-data/totals") : commands.index("timeout 3 tarn tail")]
    return f"""export TARN_WORKERS=3
        {start}
        until tarn status | grep -q '^running, protected'; do sleep 0.05; done
        until tarn state add quay | grep -q '"value":250'; do sleep 0.05; done
        """


def paste(script: str, folder: Path) -> str:
    """Runs the commands in one shell, with another port for 7070, and ends whatever they leave running."""
    with reserve_port() as port, (folder / "printed").open("w+") as printed:
        address = f"127.0.0.1:{port.getsockname()[1]}"
        settings = {"TARN_HTTP": address, "TARN_URL": f"http://{address}", "TARN_DISK_RESERVE": "1MiB"}
        # A crowded machine must cause no takeover, since the examples show none.
        settings["TARN_SILENCE"] = "5s"
        variables = os.environ | settings | {"PATH": f"{PROGRAMS}:{ROOT / 'target/release'}:{os.environ['PATH']}"}
        command = ["bash", "-ec", script.replace("localhost:7070", address)]
        shell = subprocess.Popen(
            command, cwd=folder, env=variables, stdout=printed, stderr=printed, start_new_session=True
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            shell.wait(180)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        code = shell.wait()
    output = (folder / "printed").read_text()
    assert code == 0, output
    return output


@pytest.mark.parametrize("guide", GUIDES)
def test_a_guides_first_example_prints_what_it_shows(guide: str, tmp_path: Path) -> None:
    opening = PAGES[f"{guide}.md"].split("\n## ")[0]
    (tmp_path / "job.py").write_text(blocks(opening, "python"))
    lines = blocks(opening, "console").splitlines()
    script = "\n".join(line[2:] for line in lines if line.startswith("$ "))
    if "the README's job" in opening:
        script = f"{{\n{readmes_job()}\n}} > setup.log 2>&1\n{script}"
    output = paste(script, tmp_path)

    shown = [line.strip() for line in lines if not line.startswith("$ ")]
    assert shown
    rest = output
    for line in shown:
        found = re.search(".*".join(map(re.escape, line.split("..."))), rest)
        assert found, f"{line!r} is not printed in its turn:\n{output}"
        rest = rest[found.end() :]


def test_the_first_cluster_works_as_pasted(tmp_path: Path) -> None:
    # The first block builds the job and installs the servers, which has been done.
    _, *steps = re.findall(r"```sh\n(.*?)```", PAGES["first-cluster.md"], re.DOTALL)
    script = "unset TARN_HTTP; export TARN_URL=http://127.0.0.1:27430\n" + "".join(steps)
    script = script.replace("start kafka", "start kafka --port 27410").replace("start etcd", "start etcd --port 27420")
    (tmp_path / "scripts").symlink_to(ROOT / "scripts")
    try:
        output = paste(script.replace(":707$1", ":2743$1"), tmp_path)
    finally:
        for kind in ("kafka", "etcd"):
            subprocess.run([SERVERS, "kill", kind, "--dir", tmp_path / "tarn-data/cluster"])
    assert re.findall(r'"cents":(\d+)', output) == ["250", "250", "350"]
    assert "the job has stopped" in output


def test_every_link_leads_somewhere() -> None:
    subprocess.run([sys.executable, ROOT / "scripts/check-docs"], check=True)


def test_every_flag_that_the_manual_names_exists() -> None:
    def usage(*words: str) -> str:
        return subprocess.check_output([PROGRAMS / "tarn", *words, "--help"], text=True)

    commands = set(re.findall(r"^  ([a-z]+)  ", usage(), re.MULTILINE)) - {"help"}
    known = "".join(usage(command) for command in commands)
    known += subprocess.check_output([ROOT / "target/release/totals", "import-share", "--help"], text=True)
    # A flag that stands alone in backquotes is Tarn's, but for these.
    others = {"--auth-token-ttl", "--auto-compaction-retention", "--config-file", "--election-timeout"}  # etcd's
    others |= {"--tarn-zone", "--verify"}  # Only where the job has a `--zone`; only in an earlier release.
    named = {flag for name, text in PAGES.items() if name != "known-issues.md" for flag in re.findall(FLAG, text)}
    assert named - others - set(re.findall(r"--[a-z-]+", known)) == set()
