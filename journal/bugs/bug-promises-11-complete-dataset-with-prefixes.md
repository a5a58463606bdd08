# promises-11: a Dataset that is labelled complete holds prefixes, or nothing

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_results.py::test_no_page_of_a_complete_dataset_may_be_a_prefix`
- Found by: the independent review of the promises, under faults in 0.4.0

**How it showed.** `job.dataset(partial=True)` of a done job, loaded when the client reached only a node that never heard of the end, had
none of its 63,000 records.

**Cause.** Every page was fetched with `--partial`, and `export --partial` did not ask whether the job may be done.

**Fix.** Once the job is known to be done, no page is fetched with `--partial`. `export --partial` fails, and writes nothing, where `read`
exits 1; `test_prefixes_are_not_exported_if_the_job_may_be_done` covers that.

**Cost.** Without etcd, and with two nodes or more out of reach, prefixes can be had only by `read`.
