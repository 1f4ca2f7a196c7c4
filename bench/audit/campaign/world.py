"""Nodes in network namespaces of their own, the cuts between them, their disks, and the stores."""

import fcntl
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
SERVERS = Path(os.environ.get("TARN_SERVERS", ROOT / ".servers"))
BINARIES = Path(os.environ.get("AUDIT_BINARIES", ROOT / "target/release"))
PYTHON_LOOM = [ROOT / "target/python/environment/bin/python", HERE / "loom.py"]
sys.path += [str(ROOT / "bench/audit"), str(SERVERS / "confluent")]
sys.dont_write_bytecode = True
HUB = "198.18.0.1"
AWAY = (OSError, http.client.HTTPException, ValueError)


def sh(script, check=True):
    return subprocess.run(["bash", "-ec", script], check=check, capture_output=True, text=True).stdout


def background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def wait_for(condition, seconds, step=0.05):
    deadline = time.time() + seconds
    while not (result := condition()) and time.time() < deadline:
        time.sleep(step)
    return result


def call(address, method, path, body=None, timeout=1, headers={}):
    """The status and the JSON of an answer, or (0, {})."""
    connection = http.client.HTTPConnection(address, timeout=timeout)
    try:
        connection.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
        answer = connection.getresponse()
        return answer.status, json.loads(answer.read() or "{}")
    except AWAY:
        return 0, {}
    finally:
        connection.close()


def enter_sandbox():
    """Starts this program again in namespaces of its own. When it ends, so does all that it started."""
    if "AUDIT_SANDBOX" not in os.environ:
        sh(f"{ROOT}/scripts/servers install kafka etcd s3 confluent faults")
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        command += ["bash", "-c", '"$@"; exit $?', "init", sys.executable, "-u", *sys.argv]
        os.execvpe("unshare", command, {**environment, "AUDIT_SANDBOX": "1"})
    sh(f"""mount -t tmpfs audit /run; ip link set lo up
           ip link add hub address 02:00:00:00:00:01 up type bridge; ip address add {HUB}/24 dev hub""")
    os.environ.update(AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY="audit", AWS_REGION="us-east-1")
    os.environ.update(JDK_JAVA_OPTIONS="-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2", NO_COLOR="1")


class Node:
    numbers = itertools.count(2)

    def __init__(self, name):
        number = next(Node.numbers)
        self.name, self.address, self.enter = name, f"198.18.0.{number}", ["nsenter", f"--net=/run/netns/{name}"]
        sh(f"""ip netns add {name}; ip link add to-{name} up master hub type veth peer name cable netns {name}
               ip -n {name} address add {self.address}/24 dev cable; ip -n {name} link set cable up; ip -n {name} link set lo up""")

    def __repr__(self):
        return self.name


class Network:
    """The rig itself, with its clients, is never cut off."""

    VERDICTS = {"drop": "drop", "reset": "ip protocol tcp reject with tcp reset", "lossy": "numgen random mod 100 < 25 drop"}

    def __init__(self):
        self.numbers = itertools.count()

    @contextmanager
    def cut(self, these, those, ways="both", how="drop"):
        """`ways` is out, in or both. Each node refuses what comes to it."""
        pairs = [(these, those)] * (ways != "in") + [(those, these)] * (ways != "out") if these and those else []
        table = f"table ip cut{next(self.numbers)}"
        rules = {node: f"ip saddr {{ {', '.join(it.address for it in senders)} }} {self.VERDICTS[how]}" for senders, nodes in pairs for node in nodes}
        def everywhere(script):
            running = [subprocess.Popen([*node.enter, "nft", script(rule)]) for node, rule in rules.items()]
            assert not any([it.wait() for it in running])
        everywhere(lambda rule: f"add {table} {{ chain cut {{ type filter hook input priority 0; {rule}; }}; }}")
        try:
            yield
        finally:
            everywhere(lambda _: f"delete {table}")

    @contextmanager
    def throttle(self, node, is_inward, kilobits):
        """Packets queue for up to two seconds."""
        device = f"tc qdisc %s dev to-{node.name} root" if is_inward else f"tc -n {node.name} qdisc %s dev cable root"
        sh(device % "replace" + f" tbf rate {kilobits}kbit burst 4k latency 2s", check=False)
        try:
            yield
        finally:
            sh(device % "delete", check=False)


class Disk:
    """An ext4 on a loop device, which can fill, stick, and forget what was never synced."""

    def __init__(self, path, size="1500M"):
        self.path, self.image, self.lock = path, f"{path}.image", threading.Lock()
        sh(f"mkdir -p {path}; truncate -s {size} {self.image}; mkfs.ext4 -q -m 0 -E lazy_journal_init=1 {self.image}")
        self.mount()

    def mount(self):
        sh(f"mount -o loop,discard,noinit_itable {self.image} {self.path}")

    def unmount(self):
        sh(f"for _ in $(seq 400); do umount {self.path} && exit; sleep 0.05; done; exit 1")

    def lose_power(self):
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without a flush
        os.close(folder)

    def remove(self):
        sh(f"fsfreeze -u {self.path}", check=False)
        self.unmount()
        os.unlink(self.image)


class Stores:
    """Brokers, three etcd members, S3 and PostgreSQL, each on a node of its own."""

    SETTINGS = ["broker.session.timeout.ms=4500", "broker.heartbeat.interval.ms=500", "request.timeout.ms=5000", "num.partitions=3",
                "replica.lag.time.max.ms=6000", "leader.imbalance.check.interval.seconds=15", "log.index.size.max.bytes=262144",
                "log.cleaner.backoff.ms=500"]

    def __init__(self, folder, brokers=3, settings=(), postgres=True):
        self.folder, self.kafka_lock, self.etcd_lock = folder, threading.Lock(), threading.Lock()
        self.brokers = [Node(f"kafka-{number + 1}") for number in range(brokers)]
        self.members = [Node(f"etcd-{number}") for number in (1, 2, 3)]
        self.s3, self.pg = Node("s3-1"), Node("postgres-1")
        self.nodes = [*self.brokers, *self.members, self.s3, self.pg]
        self.kafka = ",".join(f"{node.address}:{19092 + index % 3}" for index, node in enumerate(self.brokers))
        self.etcd = ",".join(self.endpoint(node) for node in self.members)
        self.bucket = f"http://{self.s3.address}:19010/audit"
        self.postgres = f"postgres://tarn:tarn-secret@{self.pg.address}:15432/tarn?sslmode=disable"
        listed = lambda nodes: ",".join(node.address for node in nodes)
        sets = [word for setting in [*self.SETTINGS, *settings] for word in ("--set", setting)]
        for node in self.brokers:
            self.do("start", node, "--address", listed(self.brokers), "--heap", "512m", *sets)
        self.etcds = {}
        for node in self.members:
            self.start_etcd(node, "new")
        self.do("start", self.s3, "--address", self.s3.address)
        if postgres:
            self.do("start", self.pg, "--address", self.pg.address)
        call(f"{self.s3.address}:19000", "PUT", "/audit", timeout=20)
        self.start_s3_front()
        from confluent_kafka.admin import AdminClient
        self.admin = AdminClient({"bootstrap.servers": self.kafka, "log_level": 0, "socket.timeout.ms": 4000})
        assert wait_for(self.kafka_is_whole, 180, 0.5) and wait_for(self.etcd_is_whole, 60), "the stores did not start"

    def do(self, verb, node, *options):
        command = [*node.enter, ROOT / "scripts/servers", verb, node.name, "--dir", self.folder, *options]
        return subprocess.run(command, capture_output=True, text=True)

    def endpoint(self, node):
        return f"{node.address}:2379"

    def start_etcd(self, node, state="existing"):
        peers = ",".join(f"{it.name}=http://{it.address}:2380" for it in self.members)
        client, peer = f"http://{self.endpoint(node)}", f"http://{node.address}:2380"
        command = [*node.enter, SERVERS / "etcd", "--name", node.name, "--data-dir", self.folder / node.name]
        command += ["--initial-cluster", peers, "--initial-cluster-state", state, "--listen-client-urls", client]
        command += ["--advertise-client-urls", client, "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
        with open(self.folder / f"{node.name}.log", "a") as log:
            self.etcds[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_etcd(self, node):
        self.etcds[node].kill()
        self.etcds[node].wait()

    def replace_etcd(self, node):
        """As etcd's manual says to for a member whose disk is lost."""
        self.kill_etcd(node)
        shutil.rmtree(self.folder / node.name, ignore_errors=True)
        other = self.endpoint(next(it for it in self.members if it is not node))
        peer = f"http://{node.address}:2380"
        listed = lambda: call(other, "POST", "/v3/cluster/member/list", {}, 3)[1].get("members")
        found = lambda: [member["ID"] for member in wait_for(listed, 60) if member["peerURLs"] == [peer]]
        wait_for(lambda: [call(other, "POST", "/v3/cluster/member/remove", {"ID": it}, 5) for it in found()] == [], 60, 0.5)
        wait_for(lambda: found() or call(other, "POST", "/v3/cluster/member/add", {"peerURLs": [peer]}, 5)[0] == 200, 60, 0.5)
        time.sleep(0.5)
        self.start_etcd(node)

    def copy_etcd(self):
        [self.signal(it, signal.SIGSTOP) for it in self.members]
        sh(f"cd {self.folder}; for it in etcd-[123]; do cp -a --sparse=always $it $it.old & done; wait")
        [self.signal(it, signal.SIGCONT) for it in self.members]

    def restore_etcd(self):
        """Leaves the members down, until `etcd_is_whole` is asked."""
        [self.kill_etcd(it) for it in self.members]
        sh(f"cd {self.folder}; for it in etcd-[123]; do rm -r $it; mv $it.old $it; done")

    def empty_etcd(self):
        [self.kill_etcd(it) for it in self.members]
        sh(f"rm -r {self.folder}/etcd-[123]")
        [self.start_etcd(it, "new") for it in self.members]

    def etcd_is_whole(self):
        for node, process in self.etcds.items():
            if process.poll() is not None:
                self.start_etcd(node)
        return all(call(self.endpoint(node), "POST", "/v3/kv/range", {"key": "AA=="})[0] == 200 for node in self.members)

    def start_s3_front(self):
        command = [*self.s3.enter, sys.executable, HERE / "s3_front.py", self.s3.address, self.folder / "s3-mood"]
        self.s3_front = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def object(self, method, name, body=None):
        """Goes behind S3's front. Gives the answer's bytes, or None."""
        connection = http.client.HTTPConnection(f"{self.s3.address}:19000", timeout=30)
        connection.request(method, f"/audit/{name}", body, {"Authorization": "AWS audit:audit", "Content-Type": "application/octet-stream"})
        answer = connection.getresponse()
        return answer.read() if answer.status == 200 else None

    def state_objects(self):
        return re.findall("<Key>([^<]*/(?:files|parts)/[^<]*)</Key>", self.object("GET", "").decode())

    def signal(self, node, number):
        try:
            pid = self.etcds[node].pid if node in self.etcds else int((self.folder / node.name / "pid").read_text())
            os.kill(pid, number)
        except OSError:
            pass

    def active_controller(self) -> Node:
        quorum = sh(f"{ROOT}/scripts/servers tool MetadataQuorumCommand --bootstrap-server {self.kafka} describe --status")
        [leader_id] = re.findall(r"LeaderId:\s+(\d+)", quorum)
        return self.brokers[int(leader_id) - 1]

    def kafka_is_whole(self):
        try:
            cluster = self.admin.list_topics(timeout=3)
        except Exception:
            return False
        partitions = [partition for topic in cluster.topics.values() for partition in topic.partitions.values()]
        return len(cluster.brokers) == len(self.brokers) and all(len(it.isrs) == len(it.replicas) for it in partitions)

    def make_topics(self, names, partitions, settings={}):
        from confluent_kafka.admin import NewTopic
        made = lambda: set(names) <= self.admin.list_topics(timeout=10).topics.keys()
        while not wait_for(made, 1.5, 0.3):
            futures = self.admin.create_topics([NewTopic(name, partitions, min(3, len(self.brokers)), config=settings) for name in names])
            [future.exception() for future in futures.values()]

    def forget(self, prefix):
        names = [name for name in self.admin.list_topics(timeout=10).topics if prefix in name]
        [future.exception() for future in (self.admin.delete_topics(names).values() if names else [])]
        sh(f"""psql -Xd '{self.postgres}' -c 'DROP TABLE IF EXISTS "{prefix}woven", "{prefix}tips"'""", check=False)
        call(f"{self.s3.address}:19000", "POST", "/moto-api/reset", timeout=20)
        call(f"{self.s3.address}:19000", "PUT", "/audit", timeout=20)
