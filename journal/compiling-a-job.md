# Compiling a job

**The problem.** Kestrel has 450 lines of its own, and took 156 s to compile in an earlier trial, on one core while the rest of the build waited. Every job
pays in proportion, since stages are generic and so are compiled in the job's crate. The tests of the `tarn` crate, which hold some 200 jobs, took 386 s.

**How it was measured.** `rustc --emit=llvm-ir -C no-prepopulate-passes` gives the code that LLVM is handed. Its lines were counted for each generic function, and
by what becomes unreachable without that function. Type checking and instantiation took 4 s, and LLVM the rest.

| Kestrel | lines for LLVM | functions | processor seconds, in one unit and without debug information |
| --- | --- | --- | --- |
| At 72ae7e51 | 1,501,000 | 34,400 | 91 |
| With only keys sorted | 964,000 | 22,600 | 59, with LLVM's timers on |
| **And with what does not depend on the job compiled in `tarn`** | 788,000 | not counted | 40 |

Timed in turn, three times each, in processor seconds on a crowded machine, again in one unit and without debug information:

| job | 72ae7e51 | after both steps |
| --- | --- | --- |
| Kestrel | 83.3, 87.6, 83.1 | 39.0, 41.9, 42.6 |
| `totals`, a first job with JSON and no sink of rejects | 28.0, 27.3, 28.5 | 13.2, 14.0, 14.9 |

Kestrel's speed was not measured again after the second step.

**Why it was slow.**

- A third was the sorting of hash maps. Each collection in each record type had a sort of its own, for each of three serializers. It went when
  only keys came to be sorted, which was done for the sake of right answers.
- Nearly half of the rest named none of the job's types. The largest piece, 107,000 lines, was the sink of rejected messages: `Stream<Rejected>` with `Raw` has
  the same types in every job, and was compiled anew in each. So were the parsing of Tarn's settings, and an empty graph.
- The functions that describe a job were inlined into Kestrel's, which came to 111 kB of code that runs once.

**The choice.** Rust lets a crate use another's instance of a generic function if that function is `#[inline(never)]`. So functions that run only while a job is
described or queried have that attribute, `precompiled.rs` has `tarn` compile the sink of rejects, and three functions give their work to one that is not
generic. No function that a record passes through has changed, except that the sink of rejects is now compiled in `tarn`'s sixteen units. A job without such a sink gains less from this step.

| other options | outcome |
| --- | --- |
| `opt-level = 1` | 88 s against 91 s. Level 0 takes 10 s, which suits only tests |
| Sixteen codegen units | Not tried again. It would use more cores, but cost a payment about a tenth more in [an earlier trial](execution-model.md) |
| Records as trait objects between stages | Not tried: it would cost every record a call and an allocation |

**What is left** is flat: no module of Tarn took over 6% of LLVM's time. About 280,000 lines still name no type of the job, much of it a `BTreeMap` of 3,000
lines for each map that a generic function touches. Each needs a function that is not generic. Every stream's type also gets a shuffle and a merge, whether it uses them or not.

**Wrong guesses.** That level 1 would be much quicker than level 3, which went into the tests' profile before it was measured. And that one pass or one huge function
took the time: the largest took 1.3 s.
