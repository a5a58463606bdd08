# watch-01: a restored job's latest id was denied (also vault-02)

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_every_life_in_a_back_up_leads_to_the_job`; `tests/unit/control/histories_test.cpp`, `Histories.EveryIdOfABackUpLeadsToTheJobWhateverBecomesOfEtcd`
- Found by: two independent tests

**How it showed.** A back-up had two lives of a job. If the earlier was restored first, the later id was denied.

**Cause.** A restore that found a copy added nothing to its `former_ids`.

**Fix.** It adds every id of the back-up, in etcd and in the deeds, before it answers. An original that learns of its copies so lists its own id first. A later `backup` renews its `job` file. A job keeps 1,000 ids, where it kept 16, which `Restores.NoNoteOfAFormerIdEndsTheJob` had pinned. See [a restore outranks older notes](../a-restore-outranks-older-notes.md).
