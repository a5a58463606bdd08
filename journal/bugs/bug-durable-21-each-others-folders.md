# durable-21: members on each other's folders never form a quorum

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_members_on_each_others_folders_say_so`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** With three folders moved round by one machine there was no quorum, and no word of why.

**Cause.** Nothing tied a folder to a member.

**Fix.** The label of durable-02 has the member's number, and the node refuses another's with exit code 2, naming the
folder and its node. A folder of 0.4.0 is found out, and labelled, once etcd has started on it.

**Cost.** A swapped or cloned folder, which 0.4.0 sometimes overwrote and went on, now needs a person.
