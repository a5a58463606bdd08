# Doubt spreads to file and disk

**Problem.** Evidence of damage condemned one chunk. A file that was a quarter ruined counted for all but the chunks that a reader had touched (store-04). A disk that took 5 s to fail each read counted for 95% of its chunks after 75 s (store-13), and was refilled (store-10). Its deeds counted for good (store-02).

**Decision.** There is a state between a copy and nothing. What is doubted is served, kept and not counted, until it has been reread.

| Evidence | What is doubted |
|---|---|
| A chunk that counted cannot be read, or is damaged | The rest of its file |
| A scan that could read everything misses a chunk | That chunk |
| After any error, listing the folder or reading two of its files fails for a second | The whole disk |
| A deed's sync fails | That deed, until it is written again |

**Options that were weighed, but not built or measured.**

- Let a scan replace its file's entries. A scan strides over sound chunks behind a bad sector, and calls the last chunks unsynced if their mark is still on its way. Rereading the known chunks one by one has neither fault.
- Count failed reads, and condemn the disk at some number. A scan of one bad sector fails several times in a row, and a removed file fails for each of its chunks, so any number is either too low for those or too high for a slow disk. A trial asks the question itself.
- Drop doubted deeds from the reports. A job whose only deeds lie on a read-only disk would then be denied after a move.

**A mistake.** The first version only reported the dead disk's fault, and the shelf would still have taken a chunk from a home that had not heard of it. The shelf now refuses too.

A disk that has shown no damage is trusted: [why](ends-without-guesses.md#a-disk-that-garbles-store-10b).

**Cost.** Nothing changes while there is no error. One bad chunk uncounts its file for as long as rereading takes, and the coordinator copies meanwhile. A doubted chunk that fails spreads no further doubt, so a ruined file is read once.
