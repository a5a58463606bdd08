# One account of lost particles, for maps, samples, products and chains

Independent tests of 0.16.0 found zeros and low values where particles had been lost: air-04 to air-07, noted-03 and noted-04. Maps had `Losses`. Samples and flux products each had a smaller copy of it,
and a job that went on looked back only one job. `tests/system/test_unknown_air.py` holds the cases.

## Where a lost particle may be

`Losses` now answers that for a member, a step and perhaps a class: anywhere, beyond the sides, or past the levels. The two copies are deleted.

| Result | NaN if |
|---|---|
| A map's cell | It is empty and within that reach. What was counted is a lower bound, and stays. |
| A station | It is empty, and a particle may be anywhere. |
| A column | Likewise, or a particle may be past the levels, even if it met others. |
| A product | The map emits in any cell within that reach. With fluxes of both signs, a part of a sum bounds nothing. |

Three simpler rules would each have spoilt sound jobs.

- **Any loss spoils the member.** An inversion with 3,000 receptors would lose all for one. Where classes are receptors, a product blames only the lost particle's class.
- **Any departure may be by the top.** Under `"leave"`, each landing would make all columns unknown. So grids without layers, and samples, read the last record's z. The job alone decides that, since `reference` always has the values and must agree with a cluster.
- **On a mesh, any cell may be beyond the field.** Particles always leave a WRF domain, so no product would be known there. `submit` has the mesh's points, and now notes whether the grid's rim lies within them. Such a map has zeros again.

## Chains

We thought of keeping the ending `left_domain` in later jobs, as `missing_data` is kept. That changes tracks and digests, and does nothing for seeds that have no track. So the job's note of its outsiders is handed on, in one attribute of an export.
The note also has the field's extent, or its mesh's hash. No script showed it, but what left a narrow wind is inside a wider one, and was clean air there.

## Stations under the top

Nodes could cut a station's layer at the top, but cannot mark a row to which no particle comes. So `submit` checks every row, in three steps.
A layer that is under the top at 180 K over a ground at 300 hPa needs no reading: that is 2.1 km under a top of 200 hPa, and 5.8 km under 100 hPa. Then the true ground is read. Only what is still in doubt reads whole bricks.
A circle is tried at 19 points, so a peak between them can pass.

## Footprints that count particles

Refusing every inert footprint of a job with deposition would refuse right ones: light rain moves and stops nothing. So only settling is refused at once, and the records show whether a particle was used up.
They show a decay in a physics' own code too, which no parameter's name could.
