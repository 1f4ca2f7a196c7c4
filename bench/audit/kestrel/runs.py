"""A run in which the job is Kestrel."""

import time

from kestrel import rules, spoils
from kestrel.payments import Payments
from kestrel.risk import Risk
from rig import until
from runs import Run


class KestrelRun(Run):
    Service, Clients = Risk, Payments

    def wait_for_output(self):
        owed = self.record.unanswered()
        until(lambda: self.job.status() and self.record.read_us.keys() >= owed, "the verdicts to catch up")

    def drain(self):
        super().drain()
        time.sleep(3)
        self.record.send_closing_payments()
        super().drain()

    def judge_output(self, output):
        record = self.record
        sent = record.acknowledged, record.flags, record.junk, record.closing_ids
        evidence = rules.Evidence(*sent, self.service.answers, output["verdicts"], output["rejects"], record.read_us)
        if breaches := list(rules.judge(evidence)):
            return breaches
        timeouts = sum(rules.Verdict(*rules.VERDICT.unpack(value)).risk == rules.TIMED_OUT for value in evidence.verdicts)
        print(f"{self.name}: {len(record.flags)} flags, {len(record.junk)} rejects and {timeouts} timeouts")
        return spoils.blind_spots(evidence) if self.name == "kestrel" else []
