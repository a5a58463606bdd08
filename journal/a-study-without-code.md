# A study of the atmosphere is a job file

**The problem.** Every user wrote the same releases, mixing and binning, and each had to get the signs of a backward run right.

- **A grid's weight, height and class are names of recorded variables.** The alternative was a new call in the physics' header. This way C++, Python and
  the built-ins needed nothing, and a test can check a grid against a record of every step. The price is a call of `record` at each step.
- **A release is part of seeding, and not a physics.** So any physics can be given releases, and reads `mass` and `source` as starting values.
- **The built-in `atmosphere` is made of the pieces in `atmosphere.hpp`,** which a user's physics can call too.
- **A job goes on from an export, and not from a checkpoint.** An export outlives its cluster and its version, and the new job may have other physics.
  But only what was recorded goes on, and the seeds count against the limit on seed files.

**What is missed.** Heights take no account of humidity. The built-in steps one particle at a time.
