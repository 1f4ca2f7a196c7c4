"""Judges a record of what clients sent and readers saw. Each function yields the breaches that it finds."""

import json
from collections import Counter, defaultdict

WORD = 2**64


def chains(stream, records, matter_of):
    """Each lane counts 1, 2, 3 in the order read, and each sum follows from the one before."""
    last = defaultdict(lambda: (0, 0))
    for record in records:
        knot = record["knot"]
        n, total = last[knot["lane"]]
        if knot["n"] != n + 1:
            yield f"{stream}: lane {knot['lane']!r:.40} goes from {n} to {knot['n']}"
        elif knot["sum"] != (total * 31 + matter_of(record) + knot["at_us"] + knot["draw"]) % WORD:
            yield f"{stream}: lane {knot['lane']!r:.40} forks at {knot['n']}"
        last[knot["lane"]] = knot["n"], knot["sum"]


def inputs(links, acknowledged):
    """Each key's and side's inputs come out once, whole and in order."""
    sent, seen = defaultdict(list), defaultdict(list)
    for thread in acknowledged:
        sent[thread["key"], thread["side"]].append(thread)
    for link in links:
        if link["thread"]:
            seen[link["knot"]["lane"], link["thread"]["side"]].append(link["thread"])
    for lane in sent.keys() | seen.keys():
        if sent[lane] != seen[lane]:
            yield f"inputs: {lane!r:.50} differs; {len(sent[lane])} acknowledged, {len(seen[lane])} read"


def timers(links):
    """Every timer that was set fires once, and not early."""
    due = defaultdict(list)
    for link in links:
        knot = link["knot"]
        waiting = due[knot["lane"]]
        if link["thread"]:
            if knot["draw"] % 8 == 0:
                waiting.append(knot["at_us"] + knot["draw"] % 1500 * 1000)
        elif waiting and min(waiting) <= knot["at_us"]:
            waiting.remove(min(waiting))
        else:
            yield f"timers: {knot['lane']!r:.40} fired at {knot['n']} with none due"
    yield from (f"timers: {lane!r:.40} has {len(left)} that never fired" for lane, left in due.items() if left)


def diamond(links, branches, cloth):
    """The three sinks tell of the same run."""
    identity = lambda knot: tuple(knot.values())
    sides = Counter((identity(link["knot"]), side) for link in links for side in ("asked", "plain"))
    if sides != Counter((identity(branch["link"]), branch["knot"]["lane"][:5]) for branch in branches):
        yield "diamond: the branches are not two for each link"
    whole = lambda branch: (identity(branch["knot"]), identity(branch["link"]), branch["answer"], branch["call"])
    if Counter(map(whole, branches)) != Counter(whole(branch) for piece in cloth for branch in piece["branches"]):
        yield "diamond: the cloth is not made of the branches"
    for piece in cloth:
        if any(branch["link"]["n"] != piece["knot"]["n"] for branch in piece["branches"]):
            yield f"diamond: {piece['knot']['lane']!r:.40} is out of order at {piece['knot']['n']}"


def large_rows(links, branches):
    """A plain lane remembers the pad of the link before."""
    pads = {link["knot"]["sum"]: len(link["thread"]["pad"]) for link in links if link["thread"]}
    held = Counter()
    for branch in branches:
        lane = branch["knot"]["lane"]
        if lane.startswith("plain"):
            if branch["answer"] != held[lane]:
                yield f"state: {lane} held {branch['answer']} bytes, not {held[lane]}"
            held[lane] = pads.get(branch["link"]["sum"], 0)


def lookups(branches, calls):
    """An answer is one that the oracle gave to that call. A committed record has one call id, which is its own."""
    given, ids, committed = set(calls), defaultdict(set), {branch["link"]["sum"] for branch in branches}
    for branch in branches:
        if branch["call"] and branch["answer"] == 409:
            yield f"lookups: {branch['call']} ended with a 409, which came of an earlier attempt"
        elif branch["call"] and (branch["link"]["sum"], branch["call"], branch["answer"]) not in given:
            yield f"lookups: nobody gave the answer {branch['answer']}"
    for request, call, _ in calls:
        if request in committed:
            ids[call].add(request)
    yield from (f"lookups: {call} stands for {len(asked)} records" for call, asked in ids.items() if len(asked) > 1)
    counts = Counter(request for asked in ids.values() for request in asked)
    yield from (f"lookups: the record {request} has {count} call ids" for request, count in counts.items() if count > 1)


def writes(branches, calls):
    """A call that may write is made only for a record that stands. A key's answered writes first arrive in their order."""
    branches, arrivals, last = [json.loads(branch) for branch in branches], {}, defaultdict(int)
    for place, (request, _, _) in enumerate(calls):
        arrivals.setdefault(request, place)
    for request in arrivals.keys() - {branch["link"]["sum"] for branch in branches}:
        yield f"writes: the service was called for {request}, which no output has"
    for branch in branches:
        lane, request = branch["knot"]["lane"], branch["link"]["sum"]
        if branch["call"] and request in arrivals:
            if arrivals[request] < last[lane]:
                yield f"order: the service got {request} before an earlier write of {lane}"
            last[lane] = arrivals[request]


def judge(acknowledged, junk, calls, output):
    """`output` has each stream's values, with those of a partition in order."""
    links, branches, cloth = ([json.loads(value) for value in output[name]] for name in ("links", "branches", "cloth"))
    yield from inputs(links, acknowledged)
    yield from chains("links", links, lambda link: link["stamp"])
    yield from chains("branches", branches, lambda branch: branch["link"]["sum"] + (branch["answer"] or 0))
    yield from chains("cloth", cloth, lambda piece: piece["branches"][0]["knot"]["sum"] - piece["branches"][1]["knot"]["sum"])
    yield from timers(links)
    yield from diamond(links, branches, cloth)
    yield from large_rows(links, branches)
    yield from lookups(branches, calls)
    if Counter(output["rejects"]) != Counter(junk):
        yield f"rejects: {len(junk)} sent, and {len(output['rejects'])} read that are not the same"


def report(title, breaches):
    """Prints a few of each kind, so that a flood of one hides no other."""
    kinds = defaultdict(list)
    for breach in breaches:
        kinds[breach.split(":")[0]].append(breach)
    print(f"{title}: {len(breaches)} breaches", *(line for kind in kinds.values() for line in kind[:8]), sep="\n    ", flush=True)


def blind_spots(acknowledged, junk, calls, output):
    """Spoils a sound record in several ways, and yields those that `judge` misses."""
    spoils = {
        "a lost message": lambda values: values[:-1],
        "a repeated message": lambda values: values + values[-1:],
        "another random word": lambda values: [values[0].replace(b'"draw":', b'"draw":1', 1)] + values[1:],
        "the reverse order": lambda values: values[::-1],
    }
    for stream in ("links", "branches", "cloth"):
        for name, spoil in spoils.items():
            if not any(judge(acknowledged, junk, calls, {**output, stream: spoil(output[stream])})):
                yield f"checker: it misses {name} in {stream}"
