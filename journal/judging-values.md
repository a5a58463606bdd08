# A snapshot without wind is a gap, and one bound replaces the shapes of jets

## The problem

Independent reviews of 0.13.0 showed three ways in which a wind's values were taken on trust.

- **Lost snapshots.** A day without chunks, or a record of fill values, was still water under `land = "still"`, and so on every C-grid. A particle ended 43 km short. An unfinished Zarr 3 store read as 0, and so as calm. On ARCO-ERA5's layout, a job without `start` began in 1900, and exited 0.
- **Markers.** HYCOM's unpacked -30 passed for a current, and a smoothed -999 for a jet (rest-11, left-15). Four functions told jets from spits of land by their shape. Each had been added to mend the one before.
- **Statistics.** Only GRIB's own codes were asked (books-06), and their list lacked AIFS's.

## Gaps

| Option | Why not, or why |
|---|---|
| `submit` reads every snapshot | 40 members of 721 files, at 30 to 100 ms each, take minutes. |
| `submit` looks at Zarr's absent chunks | It misses every other format, and a chunk with several times. |
| An empty brick fails the job | Land is empty too, so the verdict would depend on the bricks. |
| **A reader that meets an empty slab searches that snapshot for a value** | Chosen. A wind with no empty slab pays a look at each slab's first values. A sea pays about one more slab for each snapshot, component and reader, since the search begins where values were last seen. |

`audit/gaps.cpp` ranks a slab as missing, blank, or with values. Blank is what the store gives where nothing was written, and may be a true 0. In a gap, both horizontal components are no more than blank. Where land is still, one that is wholly missing is enough. So a zero `v` or `w` needs no chunks.
`[field] calm = true` turns a gap into zeros.

Wrong first guesses:

- **That absent chunks are the sign.** zarr-python's default chunk may hold all times, and then an unwritten snapshot is zeros in a chunk that exists. Zeros count as written only if their chunk has one snapshot of one member.
- **That a read may fail as a whole.** Slabs of later snapshots are decoded along with those that are wanted, so a run that ends before the gap would have failed. `Dataset::read_each` gives each slab its own verdict.
- **That a node may fail for what it fetches ahead.** `reference` does not, so a job whose particles all end before the gap had two verdicts. Such a failure now waits until the brick is needed, or for ten seconds, since it keeps its room meanwhile.
- **That a missing component is always lost.** In a C-grid's channel of one row, every face across it is closed. The other component shows that. A steady C-grid may close them all, as a slice model does. And under `land = "end"` nothing passes for land: NCL's `Vstorm.cdf` lacks one v, and its particles end as `missing_data`, as before.
- **That slabs can be shared as before.** One that passed under `calm` or a high `fastest` would have been served to the next job. Both keys are now part of a wind slab's identity.

A Dataset forgets its chunks, so Python passes on its store's fill value, and zeros from such a store never count as written.

What stays on trust has the bytes of sound input: one lost component or tile in a store whose fill value is 0, and a classic NetCDF record that was written without fill values. A fill value of NaN closes both.

## Markers

`is_peak`, `is_jet`, `is_spit` and `is_spit_along_a_row` are gone. `[field] fastest` bounds each component: 250 m/s on the Earth, and 15 for what is named as a current. Thermospheres and made-up jets need the key.
So the scripts of sixth-10 and fourteenth-08, whose jets of 460 m/s had to pass with no key, are deleted. Their input is refused, and the tests trace it rightly with `fastest = 500`.

`check_spikes` now also looks round a spot of three points by three, which closes rest-11. Its first form compared only the centre with the ring, and refused a small storm of 120 m/s. Now all nine points must lie 90 m/s beyond the ring.

A `missing_value` that the packed type cannot hold raises the same doubt as such a `_FillValue`. It does not if another declared marker applies, since xarray's packed copies keep the old one beside their own.

## Statistics and Zarr

cfgrib's `GRIB_stepType` and `GRIB_dataType`, THREDDS's interval type, and `cell_methods` have lists of allowed values. GRIB's list gains the WMO's codes for experimental data and for machine learning.

An absent first chunk of integer times, with one time in it, is the 0 that xarray did not write. A web server's denial of a key that the consolidated metadata lacks is an absence, as a bucket's is.

## Source

723 lines added, and 229 removed. The shapes of jets took 75 lines. The search for gaps is new, and takes 310.

## An independent test

About 20 minutes, with some 80 small cases: backward runs beside a gap, members in one chunk, HDF5 with a fill value of 0, shards, runs from rest, changed Datasets, fast jets and straits, and 27 forms of `cell_methods`.
The changed tests are as strict as before: each `fastest` that was added admits a made-up jet that the new bound refuses, and the values asserted are the same. Six faults were found and mended, and two passages above no longer hold.

- **A timer decided a result.** A particle that left the grid at noon, with slow steps, failed on a cluster for a gap a day later. Now a fetch that no step waits for is given up, and frees its room. The brick counts as ready, and a step that does ask has it fetched anew, so only that can fail the job.
- **Without `start`, every chunk of a Zarr store was looked up.** ARCO-ERA5's layout took 24 s on a local disk to be refused, and now takes 1.4. The run begins with the array, so the same rule narrows the pin.
- **A steady C-grid that had lost a component was traced.** It is now a gap. `test_layers_and_the_sea_floor` closes every face of v on three rows, which is the same bytes, so it declares `calm`.
- **Under a ROMS mask no speed was judged.** A slab that fails is now judged again with only its open faces, so the mask is read only where land holds an undeclared marker.
- **In NetCDF-4, a current that only its dimensions showed had the air's bound.** Readers do not name dimensions there. The field's depths and ROMS's points now tell, in every format.
- **After `where` or `astype`, a Dataset's unwritten snapshots were calm.** It forgets its store, but its coordinates show Zarr 3, so zeros are doubted.

`zarr/zarr.cpp` is still one class of over 600 lines, whose metadata and chunks share their state.

## A second independent test

11 more minutes, on the first test's two commits and on what it had left. Both changed tests are as strict, given their rules: the changed file still fails with the same message once a step reads it, and the sea floor's values are asserted as before.

- **Given-up fetches.** 1,280 random jobs ran on three nodes, forward and backward, some with small bricks, little memory, or a paused or killed node. None hung. All 763 with a gap had `reference`'s verdict, and its records if they passed.
- **A marker's verdict depends on what is read.** Of 517 jobs with a small patch of -999, `reference` failed 19 that the cluster finished. The ten that were compared had the records of the wind without the patch.
- **Large Zarr stores without `start`** gave NetCDF's digests or refusals: backward, with descending times, with means, and with a longer ground. `field.at` outside the run fails, as it does with a `start`.
- **782 random runs** beside and across a gap, in six forms of NetCDF and Zarr, failed just where they needed it, and otherwise met the closed form.
- **Right as well:** GRIB 1 and 2 with bitmaps, HEALPix, shards, one member of three, a gap in the last snapshot, and a run that ends on the snapshot before a gap. A packed Zarr 3 store that starts from rest needs `calm` if its offset is 0.
- **Open.** On depths that point up, a flow that no name shows as a current has the air's bound, so an undeclared -30 passes. A test is expected to fail for it, and `fastest = 15` closes it. Readers lack the axis's name, and a rule by the levels' signs would be one more guess.

## A third independent test

Some 90 small jobs ran on this version and on 0.13.0, which also traced the -30, on depths of either sign.

- **Depths that point up now have the current's bound,** which closes the item above. Levels in metres that are all below zero are a sign in the file, so that input was not on trust. The rule can only refuse, and names `fastest`.
- With no levels and no name, a bare -30 has the bytes of a wind. `docs/on-trust.md` spoke only of averaged markers, and now has both.
- Rare and sound, but refused until `fastest` is given: a wind over 15 m/s whose `long_name` has "ocean", "water" or "current", and neither "wind" nor "air".
