# lead-17: one member's wind serves all

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_the_wind_of_one_member_does_not_serve_all`
- Found by: an independent test (lead)

**How it showed.** Members ended 130 to 260 km off.

**Cause.** Any snapshot without members served all.

**Fix.** A wind is refused if it has members in other files, or if an attribute names its member.

**Cost.** An analysis that all members share must be repeated along their dimension.
