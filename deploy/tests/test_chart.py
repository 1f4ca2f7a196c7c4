"""What the chart renders. `scripts/check-chart` runs these."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
import yaml  # type: ignore[import-untyped]

CHART = Path(__file__).parents[1] / "helm/tarn"
REQUIRED = (
    "image=job:1,kafka=kafka:9092,etcd=etcd:2379,checkpoints=s3://b/j,credentials=certs,settings.encrypted-network=true"
)


def helm(verb: str, *words: str | Path, values: object = None) -> subprocess.CompletedProcess[str]:
    command = ["helm", verb, "--set", REQUIRED, "--values", "-", *words]
    return subprocess.run(command, input=json.dumps(values), capture_output=True, text=True)


def render(folder: Path, *flags: str, chart: Path = CHART, **values: object) -> dict[str, Any]:
    """Each object by its kind and name, once Kubernetes' schemas have passed them all."""
    made = helm("template", "job", chart, *flags, values=values)
    assert made.returncode == 0, made.stderr
    (folder / "all.yaml").write_text(made.stdout)
    subprocess.run(["kubernetes-validate", "--strict", folder / "all.yaml"], check=True)
    return {f"{it['kind']}/{it['metadata']['name']}": it for it in yaml.safe_load_all(made.stdout) if it}


def pod(workload: Any) -> Any:
    return workload["spec"]["template"]["spec"]


def variables(workload: Any) -> dict[str, Any]:
    listed = pod(workload)["containers"][0]["env"]
    assert len({it["name"] for it in listed}) == len(listed)
    return {it["name"]: it.get("value", it.get("valueFrom")) for it in listed}


def test_it_passes_the_lint() -> None:
    linted = helm("lint", "--strict", CHART)
    assert linted.returncode == 0, linted.stdout


def test_the_first_charts_values_are_enough_as_with_reuse_values(tmp_path: Path) -> None:
    chart = shutil.copytree(CHART, tmp_path / "tarn")
    first = {"arguments": [], "tolerate": 1, "parallelism": 4, "settings": {}, "secrets": [], "suspended": False}
    first |= {"workers": {"count": 4, "memory": "3GiB", "resources": {}}, "coordinators": {"count": 2, "resources": {}}}
    (chart / "values.yaml").write_text(json.dumps(first))
    assert variables(render(tmp_path, chart=chart)["Deployment/job-worker"])["TARN_LISTEN"] == "[::]:7080"
    more = "suspended=true,tolerate=0,arguments={--prefix,a},secrets={keys},credentials=,settings.insecure=true"
    coordinators = render(tmp_path, "--set", more, chart=chart)["StatefulSet/job-coordinator"]
    assert (coordinators["spec"]["replicas"], variables(coordinators)["TARN_TOLERATE"]) == (0, "0")
    assert pod(coordinators)["containers"][0]["args"] == ["--prefix", "a", "coordinator"]


def test_a_roles_own_values_replace_those_for_all_pods(tmp_path: Path) -> None:
    rules = "requiredDuringSchedulingIgnoredDuringExecution"
    made = render(
        tmp_path,
        serviceAccount={"create": True, "annotations": {"role": "jobs"}},
        nodeSelector={"pool": "small"},
        tolerations=[{"operator": "Exists"}],
        priorityClassName="high",
        imagePullSecrets=[{"name": "pull"}],
        podLabels={"team": "fraud"},
        podAnnotations={"scrape": "true"},
        affinity={"podAntiAffinity": {rules: [{"topologyKey": "rack"}]}},
        env=[{"name": "MODEL", "value": "/model"}],
        volumes=[{"name": "model", "configMap": {"name": "model"}}],
        volumeMounts=[{"name": "model", "mountPath": "/model"}],
        workers={"nodeSelector": {"disk": "fast"}, "tolerations": [], "storage": {"size": "9Gi"}},
    )
    worker, coordinator = pod(made["Deployment/job-worker"]), pod(made["StatefulSet/job-coordinator"])
    assert (worker["nodeSelector"], coordinator["nodeSelector"]) == ({"disk": "fast"}, {"pool": "small"})
    assert "tolerations" in coordinator and "tolerations" not in worker
    assert "9Gi" in str(worker["volumes"][0]["ephemeral"]) and "emptyDir" in coordinator["volumes"][0]
    assert made["ServiceAccount/job"]["metadata"]["annotations"] == {"role": "jobs"}
    for it in worker, coordinator:
        assert (it["serviceAccountName"], it["priorityClassName"], it["volumes"][-1]["name"]) == (
            "job",
            "high",
            "model",
        )
        apart = [rule["topologyKey"] for rule in it["affinity"]["podAntiAffinity"][rules]]
        assert apart == ["rack", "kubernetes.io/hostname"]


def test_the_zone_is_the_nodes_unless_it_is_given(tmp_path: Path) -> None:
    assert "topology.kubernetes.io/zone" in str(variables(render(tmp_path)["Deployment/job-worker"])["TARN_ZONE"])
    given = variables(render(tmp_path, settings={"zone": "a", "rollout": False}, ipv6=False)["Deployment/job-worker"])
    assert (given["TARN_ZONE"], given["TARN_ROLLOUT"], given["TARN_HTTP"]) == ("a", "false", "0.0.0.0:7070")


def test_gateways_come_only_if_asked_for_and_stay_while_the_job_is_suspended(tmp_path: Path) -> None:
    assert not any("gateway" in name for name in render(tmp_path))
    made = render(tmp_path, suspended=True, gateways={"count": 3, "tls": "public", "service": {"port": 443}})
    assert made["Deployment/job-gateway"]["spec"]["replicas"] == 3
    assert made["Service/job-gateway"]["spec"]["ports"] == [{"name": "https", "port": 443, "targetPort": 7070}]
    assert {"TARN_GATEWAY_TLS", "TARN_SERVE_TOKEN"} <= variables(made["Deployment/job-gateway"]).keys()
    assert "TARN_GATEWAY_TLS" not in variables(made["Deployment/job-worker"])


def test_a_lone_coordinator_is_not_removed_before_its_successor_has_taken_over(tmp_path: Path) -> None:
    coordinator = render(tmp_path, coordinators={"count": 1})["Deployment/job-coordinator"]
    assert coordinator["spec"]["strategy"]["rollingUpdate"]["maxUnavailable"] == 0


@pytest.mark.parametrize(
    ("mistake", "remedy"),
    [
        ("credentials=", "settings.insecure"),
        ("etcd=", "give `etcd`"),
        ("workers.count=1", "more than tolerate"),
        ("workers.storage.storageClassName=fast", "workers.storage.size"),
    ],
)
def test_a_mistake_is_refused_with_its_remedy(mistake: str, remedy: str) -> None:
    assert remedy in helm("template", "job", CHART, "--set", mistake).stderr
