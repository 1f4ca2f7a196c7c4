"""A job whose processes are started by hand, each host a machine, and the machines of its stores."""

import http.client
import json
import os
import shlex
import signal
import subprocess
import time

from clients import AWAY
from machines import ELSEWHERE, Machine, together
from rig import LOOM, ROOT, Job, until
from servers import Brokers

KAFKA_PORTS, ETCD_PORTS, S3_PORT, POSTGRES_PORT = range(11092, 11095), range(12379, 12382), 11000, 15432
STATUS_PORT, WORKER_PORT, COORDINATOR_PORT = 7070, 7071, 7072
MACHINES_FOR_STORES = 4


def lose_power(machines, seconds):
    together(Machine.go_dark, machines)
    together(Machine.switch_off, machines)
    time.sleep(seconds)
    together(Machine.switch_on, machines)


class Stores(Brokers):
    """Three machines with a broker and an etcd member each, and one with MinIO and PostgreSQL. All sync what they confirm."""

    count = 3

    def __init__(self, folder, places, broker_settings=()):
        self.broker_settings = ["log.flush.interval.messages=1", *broker_settings]
        self.machines = [Machine(f"store-{number}", *place, folder) for number, place in enumerate(places, 1)]
        *self.quorum, self.vault = self.machines
        endpoints = lambda ports: ",".join(f"{machine.address}:{port}" for machine, port in zip(self.quorum, ports))
        self.brokers, self.etcd = endpoints(KAFKA_PORTS), endpoints(ETCD_PORTS)
        self.bucket = f"http://{self.vault.address}:{S3_PORT}/checkpoints"
        self.postgres = f"postgres://tarn:tarn-secret@{self.vault.address}:{POSTGRES_PORT}/tarn?sslmode=disable"

    def start(self):
        # MinIO confirms an object before it has synced the folder that names it.
        self.vault.disk.sync_folders()
        addresses = ",".join(machine.address for machine in self.quorum)
        settings = " ".join(f"--set {setting}" for setting in self.broker_settings)
        for number, machine in enumerate(self.quorum, 1):
            self.serve(machine, f"kafka-{number}", f"--address {addresses} --port {KAFKA_PORTS[0]} --heap 512m {settings}")
            self.serve(machine, f"etcd-{number}", f"--address {addresses} --port {ETCD_PORTS[0]}")
        for server, port in (("minio", S3_PORT), ("postgres", POSTGRES_PORT)):
            self.serve(self.vault, server, f"--address {self.vault.address} --port {port}")
        until(self.are_whole, "the brokers", 120)
        until(lambda: subprocess.run(["pg_isready", "-qd", self.postgres]).returncode == 0, "PostgreSQL")
        # What installs a server need not sync it.
        together(lambda machine: machine.shell(f"sync -f {machine.disk.path}"), self.machines)

    def command(self, verb, machine, server):
        home = os.environ.get("TARN_SERVERS", ROOT / ".servers")
        return f"TARN_SERVERS={home} {ROOT}/scripts/servers {verb} {server} --dir {machine.disk.path}"

    def serve(self, machine, server, options):
        machine.start(server, f"{self.command('start', machine, server)} {options}")

    def signal_brokers(self, members, number):
        for member in members:
            machine = self.quorum[member - 1]
            machine.shell(f"kill -{int(number)} $(< {machine.disk.path}/kafka-{member}/pid) || true")

    def restart_broker(self, member):
        machine, server = self.quorum[member - 1], f"kafka-{member}"
        machine.shell(self.command("kill", machine, server))
        machine.start(server, machine.programs[server])

    def broker_files(self):
        """Of the first broker that is on this machine."""
        member = next((number for number, machine in enumerate(self.quorum, 1) if machine.prefix is not ELSEWHERE), 1)
        return self.quorum[member - 1].disk.path / f"kafka-{member}/data"

    def stop(self):
        together(Machine.remove, self.machines)


class Cluster(Job):
    """Each host runs a worker and a coordinator, which are named after it and restarted when they exit."""

    def __init__(self, folder, places, stores, settings, arguments):
        self.stores, self.fixed_status = stores, None
        self.hosts = [Machine(f"host-{number}", *place, folder) for number, place in enumerate(places, 1)]
        for host in self.hosts:
            serving = f"--http {host.address}:{STATUS_PORT}"
            for role, port, own in (("worker", WORKER_PORT, ""), ("coordinator", COORDINATOR_PORT, serving)):
                own += f" --name {role}.{host.name} --host {host.name} --listen {host.address}:{port} --dir {host.disk.path}/{role}"
                command = f"{shlex.join([LOOM, *arguments, role, *settings])} --insecure {own}"
                keys = "AWS_ACCESS_KEY_ID=tarn AWS_SECRET_ACCESS_KEY=tarn-secret AWS_REGION=us-east-1"
                host.start(role, f"while true; do {keys} {command}; sleep 0.2; done")

    def host_of(self, process):
        return next(host for host in self.hosts if process["name"].endswith(host.name))

    def others(self, *machines):
        return [machine for machine in self.hosts + self.stores.machines if machine not in machines]

    def read_status(self):
        """A leader that has been cut off may still answer, but with an older epoch."""
        return self.fixed_status or max(together(self.status_at, self.hosts), key=lambda status: status.get("epoch", -1))

    def status_at(self, host):
        try:
            connection = http.client.HTTPConnection(host.address, STATUS_PORT, timeout=0.5)
            connection.request("GET", "/status")
            answer = connection.getresponse()
            return json.load(answer) if answer.status == 200 else {}
        except AWAY:
            return {}

    def kill(self, victims, wipe=False, number=signal.SIGKILL):
        for victim in victims:
            host = self.host_of(victim)
            wiping = f"rm -rf {host.disk.path}/worker" if wipe else ""
            host.shell(f"{{ kill -{int(number)} {victim['pid']}; {wiping}\n}} 2> /dev/null || true")

    def stop(self):
        together(Machine.remove, self.hosts)

    def logs(self):
        return {host.name: host.shell(f"cat {host.folder}/*.log") for host in self.hosts}
