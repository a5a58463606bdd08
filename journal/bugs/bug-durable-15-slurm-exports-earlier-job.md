# durable-15: Slurm's script exports the earlier job for a new job file

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_slurm.py::test_a_job_whose_file_or_physics_has_changed_is_traced_anew`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** With the same STATE and another job file, the output held the first job's trajectories, and the
script exited 0.

**Cause.** It reused the id in `STATE/job`, whatever the job was.

**Fix.** It keeps each id under a fingerprint of the prepared job: the file, the compiled physics, the seeds and the
pins of the wind. An unlisted command, `fingerprint`, prints that. A job that is not known is submitted.

**Cost.** The job is prepared once more at each run, and twice more at the first, so its files must still be there. A
STATE of 0.4.0 has no fingerprint, and its job is traced anew.

**Review.** An independent review compiled one job's physics in fresh caches and named the job from other folders: the fingerprint
stayed the same. It changes, and the job is traced anew, if the job is named through a link or `..`. By the code it also does if a
wind file has another inode or change time, or its server gives no stamp. That was left so, since such wind may have changed.
