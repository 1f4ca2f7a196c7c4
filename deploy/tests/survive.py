"""Takes the `authorise` example through faults and upgrades on a real Kubernetes, under load. Run it by `with-cluster`."""

import json
import os
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import images
from callers import PATIENCE_SECONDS, Callers, Connection

ROOT = Path(__file__).parents[2]
DIR, HOST = Path(os.environ["KUBE_DIR"]), os.environ["KUBE_HOST"]
NODES = [f"node-{number}" for number in range(1, 5)]


def run(words: str, given: str | None = None) -> str:
    return subprocess.run(words.split(), input=given, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.5)


def pods(role: str) -> list[Any]:
    """It asks `kubectl proxy`, since a new kubectl for each question would take much of the machine."""
    with urllib.request.urlopen(
        f"http://127.0.0.1:8001/api/v1/pods?labelSelector=app.kubernetes.io/component={role}"
    ) as it:
        return list(json.load(it)["items"])


def ready(role: str) -> list[Any]:
    def is_ready(pod: Any) -> bool:
        return any((it["type"], it["status"]) == ("Ready", "True") for it in pod["status"].get("conditions", []))

    return [pod for pod in pods(role) if is_ready(pod) and "deletionTimestamp" not in pod["metadata"]]


def addresses(role: str) -> list[str]:
    return [pod["status"]["podIP"] for pod in ready(role)]


def token(name: str) -> str:
    return (DIR / "credentials" / f"{name}-token").read_text().strip()


def status() -> Any:
    """The leader's, or nothing while there is none."""
    for address in addresses("coordinator"):
        url = f"http://[{address}]:7070/status" if ":" in address else f"http://{address}:7070/status"
        try:
            request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token('read')}"})
            with urllib.request.urlopen(request, timeout=2) as answer:
                return json.load(answer)
        except OSError:
            continue
    return None


def await_protected_on(hosts: list[str]) -> None:
    def is_protected() -> bool:
        job = status()
        return (
            bool(job) and job["protected"] and job["settled"] and sorted(it["host"] for it in job["workers"]) == hosts
        )

    until(f"the job is protected on {hosts}", is_protected)


def await_whole(image: str) -> None:
    for role, count in {"worker": 4, "coordinator": 2, "gateway": 2}.items():

        def is_whole(role: str = role, count: int = count) -> bool:
            found = [pod["spec"]["containers"][0]["image"] for pod in ready(role)]
            return found == [image] * count and len(pods(role)) == count

        until(f"every {role} runs {image}", is_whole)
    await_protected_on(NODES)


def helm_upgrade(words: str) -> None:
    run(f"helm upgrade pay deploy/helm/tarn --reuse-values {words}")


def load_images() -> None:
    """Versions of the example that say in each answer which they are. One would lose the state, and must be refused."""
    images.load_pause()
    example = (ROOT / "examples/python/authorise.py").read_text()
    for tag, version, stage in [("1", 1, "card"), ("2", 2, "card"), ("3", 3, "card"), ("careless", 3, "renamed")]:
        source = example
        for old, new in {
            'Job("authorise")': f'Job("authorise", version={version})',
            "**features}": f'"model": {version}, **features}}',
            'name="card"': f'name="{stage}"',
        }.items():
            assert old in source, old
            source = source.replace(old, new)
        images.load_python_job(f"authorise:{tag}", source)


def make_disks() -> None:
    disks: list[Any] = [
        {
            "apiVersion": "storage.k8s.io/v1",
            "kind": "StorageClass",
            "metadata": {"name": "disks"},
            "provisioner": "kubernetes.io/no-provisioner",
            "volumeBindingMode": "WaitForFirstConsumer",
        }
    ]
    for node in NODES:
        on_node = {"key": "kubernetes.io/hostname", "operator": "In", "values": [node]}
        for number in range(1, 17):
            spec = {
                "storageClassName": "disks",
                "capacity": {"storage": "1Gi"},
                "accessModes": ["ReadWriteOnce"],
                "local": {"path": f"/var/disks/{number}"},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [on_node]}]}},
            }
            name = f"{node}-{number}"
            disks.append({"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": name}, "spec": spec})
    run("kubectl create --filename -", json.dumps({"apiVersion": "v1", "kind": "List", "items": disks}))


def install() -> None:
    kafka, s3 = (
        run(f"scripts/servers start {it} --dir {DIR}/servers --address {HOST}").strip() for it in ["kafka", "s3"]
    )
    urllib.request.urlopen(urllib.request.Request(f"http://{s3}/jobs", method="PUT")).close()
    run(f"tarn certs {DIR}/credentials")
    run(f"kubectl create secret generic pay --from-file {DIR}/credentials")
    run(
        "kubectl create secret generic s3 --from-literal AWS_ACCESS_KEY_ID=test --from-literal AWS_SECRET_ACCESS_KEY=test"
    )
    run("kubectl taint nodes --all only=payments:NoSchedule")
    values = {
        "image": "authorise:1",
        "kafka": kafka,
        "etcd": f"{HOST}:12379",
        "checkpoints": f"http://{s3}/jobs/pay",
        "credentials": "pay",
        "secrets": ["s3"],
        "settings": {"encrypted-network": True},
        "serviceAccount": {"create": True},
        "tolerations": [{"key": "only", "value": "payments"}],
        "workers": {"memory": "1GiB", "storage": {"size": "1Gi", "storageClassName": "disks"}},
        "gateways": {"count": 2, "tls": "pay"},
    }
    # The nodes may share a small machine.
    small = ",".join(
        f"{it}.resources.requests.cpu=0,{it}.resources.requests.memory=0" for it in ["workers", "gateways"]
    )
    run(f"helm install pay deploy/helm/tarn --wait --values - --set {small}", json.dumps(values))
    await_whole("authorise:1")
    assert run("kubectl exec pay-coordinator-0 -- tarn status").startswith("running")
    for worker in status()["workers"]:
        assert worker["zone"] == f"zone-{int(worker['host'][-1]) % 2}", worker
    assert all((":" in it) == (os.environ.get("FAMILY") == "ipv6") for it in addresses("worker"))


def leaders_node() -> str:
    leader = next(it["name"] for it in status()["coordinators"] if it["leader"])
    return str(next(pod["spec"]["nodeName"] for pod in pods("coordinator") if pod["metadata"]["name"] == leader))


@contextmanager
def event(callers: Callers, name: str, model: int) -> Iterator[None]:
    """Afterwards the job is whole, runs `model`, and gives retries the answers from before."""
    began, earlier, rollbacks = time.monotonic(), callers.payments[-50:], status()["rollbacks"]
    yield
    await_whole(f"authorise:{model}")
    callers.await_answers(500)
    callers.check_retries(earlier)
    assert json.loads(callers.payments[-1].answer)["model"] == model
    assert status()["rollbacks"] == rollbacks, "the job has rolled back"
    waits = [it.ended - it.began for it in callers.payments if it.ended > began]
    print(
        f"{name}: {len(waits)} answers in {time.monotonic() - began:.0f} s, worst wait {max(waits):.2f} s", flush=True
    )


def survive(callers: Callers) -> None:
    callers.await_answers(500)
    with event(callers, "nothing", model=1):
        pass

    with event(callers, "the leader's node is drained", model=1):
        node = leaders_node()
        run(f"kubectl drain {node} --delete-emptydir-data --timeout {PATIENCE_SECONDS}s")
        await_protected_on([it for it in NODES if it != node])
        callers.await_answers(500)
        run(f"kubectl uncordon {node}")

    with event(callers, "the leader's node freezes", model=1):
        node = leaders_node()
        (DIR / node / "freezer").write_text("FROZEN")
        await_protected_on([it for it in NODES if it != node])
        callers.await_answers(2000)
        (DIR / node / "freezer").write_text("THAWED")

    with event(callers, "helm upgrade to new code", model=2):
        helm_upgrade("--wait --set image=authorise:2")

    with event(callers, "helm upgrade to code that is refused, and helm rollback", model=2):
        helm_upgrade("--set image=authorise:careless")
        until("a new pod says why it is refused", lambda: "which runs on" in json.dumps(pods("coordinator")))
        callers.await_answers(500)
        run("helm rollback pay --wait")

    with event(callers, "helm upgrade of a setting", model=2):
        helm_upgrade("--wait --set settings.checkpoint-interval=20s")

    with event(callers, "helm upgrade of the parallelism", model=2):
        helm_upgrade("--wait --set parallelism=6")

    with event(callers, "stop, suspend and start new code", model=3):
        run("kubectl exec pay-coordinator-0 -- tarn stop --verify")
        helm_upgrade("--set suspended=true")
        until("the pods have gone", lambda: not pods("worker") and not pods("coordinator"))
        helm_upgrade("--wait --set suspended=false,image=authorise:3,parallelism=4")

    callers.finish()
    print(f"all {len(callers.payments)} answers are right")


def main() -> None:
    subprocess.Popen(["kubectl", "proxy"], stdout=subprocess.DEVNULL)
    load_images()
    make_disks()
    install()
    tls = ssl.create_default_context(cafile=DIR / "credentials/ca.crt")
    # The job's own certificate names no address.
    tls.check_hostname = False
    callers = Callers(lambda: Connection(lambda: addresses("gateway"), token("serve"), tls))
    try:
        survive(callers)
    except BaseException:
        callers.has_ended.set()
        print(run("kubectl get pods --output wide"), "The logs will be in target/kubernetes.", flush=True)
        raise


if __name__ == "__main__":
    main()
