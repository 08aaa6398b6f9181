# N2131: about 2% of the soak's seeds fail

Status: open

- **Found by** a tester, a model. At 322e186d, 14 of 600 seeds failed, none on safety. The schedules have changed since, so those seeds name other runs, and none was diagnosed.
- **At c852ee72,** 8 of 400 seeds from 91000000 fail. 91000049 has a wrong status. 91000078, 91000167, 91000229, 91000313, 91000343, 91000370 and 91000390 are late. None is diagnosed.
- **Related, and not examined:** U18, a `stable` status 3 s after a source became unreachable, on an earlier runtime; and a live row that never arrived in seed 61754 of 38feb5bf.
- **Test.** `LatenessSimulationTest` has one late seed (K33). No test has a wrong status (N992).
