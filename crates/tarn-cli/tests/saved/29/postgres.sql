SELECT pg_catalog.set_config('search_path', '', false);
CREATE TABLE public.counts (
    card integer,
    count bigint
);
CREATE TABLE public.latest (
    card integer NOT NULL,
    count bigint
);
CREATE TABLE public.tarn_claims (
    instance bigint NOT NULL,
    version bigint NOT NULL,
    value bytea NOT NULL
);
CREATE TABLE public.tarn_jobs (
    instance bigint NOT NULL,
    name text NOT NULL,
    tables text[] NOT NULL
);
CREATE TABLE public.tarn_refused (
    at timestamp with time zone DEFAULT now() NOT NULL,
    job text NOT NULL,
    target text NOT NULL,
    record text NOT NULL,
    error text NOT NULL
);
CREATE TABLE public.tarn_rows (
    instance bigint NOT NULL,
    generation bigint NOT NULL,
    sink bigint NOT NULL,
    id bytea NOT NULL,
    key bigint NOT NULL,
    at_us bigint NOT NULL
);
CREATE TABLE public.tarn_sinks (
    instance bigint NOT NULL,
    task bigint NOT NULL,
    incarnation bigint NOT NULL,
    opening bigint DEFAULT 1 NOT NULL,
    count bigint DEFAULT 0 NOT NULL,
    frontier bigint[] DEFAULT '{0,0,0}'::bigint[] NOT NULL
);
COPY public.counts (card, count) FROM stdin;
2	1
2	2
2	3
2	4
2	5
2	6
2	7
2	8
2	9
2	10
2	11
2	12
2	13
2	14
2	15
2	16
2	17
2	18
2	19
2	20
2	21
2	22
2	23
2	24
4	1
4	2
4	3
0	1
1	1
3	1
0	2
1	2
3	2
0	3
1	3
3	3
0	4
1	4
3	4
0	5
1	5
3	5
0	6
1	6
3	6
0	7
1	7
3	7
0	8
1	8
3	8
0	9
1	9
3	9
0	10
1	10
3	10
0	11
1	11
3	11
0	12
1	12
3	12
0	13
1	13
3	13
0	14
1	14
3	14
0	15
1	15
3	15
0	16
1	16
3	16
0	17
1	17
3	17
0	18
1	18
3	18
0	19
1	19
3	19
0	20
1	20
3	20
0	21
1	21
3	21
0	22
1	22
3	22
0	23
1	23
3	23
0	24
1	24
3	24
4	4
4	5
4	6
4	7
4	8
4	9
4	10
4	11
4	12
4	13
4	14
4	15
4	16
4	17
4	18
4	19
4	20
4	21
4	22
4	23
4	24
2	25
2	26
2	27
2	28
2	29
2	30
2	31
2	32
2	33
2	34
2	35
2	36
2	37
2	38
2	39
2	40
0	25
4	25
4	26
4	27
4	28
4	29
4	30
4	31
1	25
3	25
0	26
1	26
3	26
0	27
1	27
3	27
0	28
1	28
3	28
0	29
1	29
3	29
0	30
1	30
3	30
0	31
1	31
3	31
0	32
1	32
3	32
0	33
1	33
3	33
0	34
1	34
3	34
0	35
1	35
3	35
0	36
1	36
3	36
0	37
1	37
3	37
0	38
1	38
3	38
0	39
1	39
3	39
0	40
1	40
3	40
4	32
4	33
4	34
4	35
4	36
4	37
4	38
4	39
4	40
4	41
4	42
4	43
4	44
4	45
0	41
1	41
3	41
0	42
1	42
3	42
0	43
1	43
3	43
0	44
1	44
3	44
0	45
1	45
3	45
2	41
2	42
2	43
2	44
2	45
\.
COPY public.latest (card, count) FROM stdin;
2	45
4	45
0	45
1	45
3	45
\.
COPY public.tarn_claims (instance, version, value) FROM stdin;
84888841432040348	20	\\x0d00000057201d4e96d4fc9ef9b3adbd0633f00705
\.
COPY public.tarn_jobs (instance, name, tables) FROM stdin;
84888841432040348	saved	{counts,latest}
\.
COPY public.tarn_refused (at, job, target, record, error) FROM stdin;
\.
COPY public.tarn_rows (instance, generation, sink, id, key, at_us) FROM stdin;
84888841432040348	5	18	\\x00000013	0	1799619915051476
84888841432040348	5	18	\\x00000012	0	1799619915051476
84888841432040348	5	18	\\x4b227777d4dd1fc61c6f884f48641d02	-7560030085876247400	1799619917922979
84888841432040348	5	18	\\x4e07408562bedb8b60ce05c1decfe3ad	-3976746810775836259	1799619917927054
84888841432040348	5	18	\\x5feceb66ffc86f38d952786c6d696c79	5238470482016868669	1799619917927054
84888841432040348	5	18	\\x6b86b273ff34fce19d6b804eff5a3f57	-2665511616818817272	1799619917927054
84888841432040348	5	18	\\xd4735e3a265e16eee03f59718b9b5d03	8139571457004014537	1799619917926712
\.
COPY public.tarn_sinks (instance, task, incarnation, opening, count, frontier) FROM stdin;
84888841432040348	8	2	2	0	{0,0,0}
84888841432040348	9	2	2	0	{0,0,0}
84888841432040348	16	1006	2	11	{1008,24,1}
84888841432040348	17	1006	2	5	{1008,24,1}
84888841432040348	19	1006	2	5	{1008,24,1}
84888841432040348	18	1006	2	11	{1008,24,1}
\.
ALTER TABLE ONLY public.latest
    ADD CONSTRAINT latest_pkey PRIMARY KEY (card);
ALTER TABLE ONLY public.tarn_claims
    ADD CONSTRAINT tarn_claims_pkey PRIMARY KEY (instance);
ALTER TABLE ONLY public.tarn_jobs
    ADD CONSTRAINT tarn_jobs_pkey PRIMARY KEY (instance);
ALTER TABLE ONLY public.tarn_rows
    ADD CONSTRAINT tarn_rows_pkey PRIMARY KEY (instance, generation, sink, id);
ALTER TABLE ONLY public.tarn_sinks
    ADD CONSTRAINT tarn_sinks_pkey PRIMARY KEY (instance, task);
ALTER TABLE ONLY public.tarn_claims
    ADD CONSTRAINT tarn_claims_instance_fkey FOREIGN KEY (instance) REFERENCES public.tarn_jobs(instance) ON DELETE CASCADE;
ALTER TABLE ONLY public.tarn_sinks
    ADD CONSTRAINT tarn_sinks_instance_fkey FOREIGN KEY (instance) REFERENCES public.tarn_jobs(instance) ON DELETE CASCADE;
