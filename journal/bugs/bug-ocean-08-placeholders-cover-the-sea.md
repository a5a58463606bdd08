# ocean-08: placeholder coordinates on land trap particles in open sea

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_placeholders_on_land_do_not_cover_the_sea`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** A row of corners that held the grid's first point made long land cells over the sea, in which 96 of 2,000 particles stopped. ROMS's
blank tiles and NEMO's blank halo columns did the like.

**Cause.** A point was forgotten only if it repeated along both axes, and only after centres had been averaged into corners. Blank outer columns hid
the seam.

**Fix.** A point that is over four times further from each neighbour than that is from its own is missing, with its repeats, and centres are cleaned
before they are averaged. A cell that is over four times longer than the next in line, and lies over cells that much smaller, is no cell. Missing
outer columns and last rows are dropped when the seam and the fold are looked for. On ORCA2's published cell bounds, with made-up currents, 524 of
16,431 particles were on land at some step before this fix and that of ocean-01, and none after. Fifteen wet cells there have a placeholder for a
corner, and are now no cell.

**Cost.** Reading a mesh of 1.8 million points took 0.2 to 0.4 s more, on top of 0.5 to 0.8 s.

A placeholder within four cells of its true place survived, and held 7 of 600 particles nearby. A point is now also missing if it lies between its
neighbours along neither axis (`test_a_placeholder_close_to_its_true_place_holds_no_particle`). This rule was not tried on ORCA's published meshes.

**Review.** An independent review tried placeholders in points, rows and columns, near and far, and sound meshes whose cells grow twelvefold at once.
