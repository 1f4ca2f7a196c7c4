"""Machines that can be cut off and switched off."""

import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

HUB, INSIDE = "198.18.0.1", "AUDIT_IS_IN_SANDBOX"
# In place of the way into a machine: nothing is done to it from here, since it does the same to itself.
ELSEWHERE = None


def shell(script, prefix=()):
    command = [*prefix, "bash", "-es"]
    return subprocess.run(command, input=script, check=True, stdout=subprocess.PIPE, text=True).stdout


def together(action, items):
    with ThreadPoolExecutor(max(len(items), 1)) as threads:
        return list(threads.map(action, items))


def enter_sandbox():
    """Starts this program again in network and mount namespaces of its own, from which there is no way out."""
    if INSIDE not in os.environ:
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**environment, INSIDE: "1"})
    shell(f"""mount -t tmpfs audit /run
              ip link set lo up
              ip link add hub address 02:00:00:00:00:01 up type bridge
              ip address add {HUB}/24 dev hub""")


def namespaces(count):
    """Plugs network namespaces into the sandbox's hub, and yields each one's address and the way into it."""
    for number in range(2, count + 2):
        name, address = f"machine-{number}", f"198.18.0.{number}"
        shell(f"""ip netns add {name}
                  ip link add {name} up master hub type veth peer name cable netns {name}
                  ip -n {name} address add {address}/24 dev cable
                  ip -n {name} link set cable up
                  ip -n {name} link set lo up""")
        yield address, ["nsenter", f"--net=/run/netns/{name}"]


class Disk:
    """An ext4 on a loop device, which forgets what was never synced when its power is cut."""

    def __init__(self, path, shell=shell):
        self.path, self.shell, self.image = path, shell, f"{path}.image"
        self.options = "loop,discard,noinit_itable"
        shell(f"mkdir -p {path}; truncate -s 8G {self.image}; mkfs.ext4 -q -E lazy_journal_init=1 {self.image}")
        self.mount()

    def mount(self):
        self.shell(f"mount -o {self.options} {self.image} {self.path}")

    def sync_folders(self):
        self.options += ",dirsync"
        self.unmount()
        self.mount()

    def lose_power(self):
        self.shell(f"xfs_io -x -c shutdown {self.path}")

    def unmount(self):
        self.shell(f"for _ in $(seq 600); do umount {self.path} 2> /dev/null && exit; sleep 0.05; done; exit 1")


class Machine:
    """Its programs keep their data on `disk`, and their logs beside it."""

    def __init__(self, name, address, prefix, folder):
        self.name, self.address, self.prefix, self.folder, self.programs = name, address, prefix, folder / name, {}
        self.disk = Disk(self.folder / "disk", self.shell)

    def shell(self, script):
        return "" if self.prefix is ELSEWHERE else shell(script, self.prefix)

    def start(self, name, script):
        """Runs `script` in a process group of its own, now and after each power cut."""
        self.programs[name] = script
        grouped = shlex.quote(f"echo $$ > {self.folder}/{name}.group; {script}")
        self.shell(f"setsid bash -c {grouped} >> {self.folder}/{name}.log 2>&1 < /dev/null &")

    def kill_programs(self):
        self.shell(f"""cd {self.folder}
                       for name in {' '.join(self.programs)}; do
                           [ ! -f $name.group ] || kill -KILL -- -$(< $name.group) 2> /dev/null || true
                           rm -f $name.group
                       done""")

    def drop(self, **matches):
        """Silently loses the packets that match, until `heal`. The keywords are `input` and `output`."""
        chain = lambda hook, match: f"chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }}"
        chains = "\n".join(chain(hook, match) for hook, match in matches.items())
        self.shell(f"nft -f - << END\ntable ip audit {{\n{chains}\n}}\nEND")

    def cut(self, others, hooks=("input", "output"), ports="1-65535"):
        addresses = "{ " + ", ".join(other.address for other in others) + " }"
        matches = {"input": f"ip saddr {addresses} tcp sport {ports}", "output": f"ip daddr {addresses} tcp dport {ports}"}
        self.drop(**{hook: matches[hook] for hook in hooks})

    def heal(self):
        self.shell("nft add table ip audit; nft delete table ip audit")

    def go_dark(self):
        """Nothing that it does from now on is seen, not even the closing of its connections. Other networks are spared."""
        crossing = lambda near, far: f"ip protocol tcp ip {near} {self.address} ip {far} != {self.address}"
        self.drop(input=crossing("daddr", "saddr"), output=crossing("saddr", "daddr"))

    def switch_off(self):
        self.disk.lose_power()
        self.kill_programs()
        self.disk.unmount()

    def switch_on(self):
        self.disk.mount()
        self.heal()
        for name, script in self.programs.items():
            self.start(name, script)

    def remove(self):
        self.kill_programs()
        self.heal()
        self.disk.unmount()
