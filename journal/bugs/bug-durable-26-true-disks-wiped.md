# durable-26: after one start on empty folders, each true disk is wiped as it returns

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_true_folders_outlast_a_start_on_empty_ones`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** Nodes that started once on empty folders founded a new etcd. Each true folder then "rejoined" it, and
was removed.

**Cause.** Every founding on the same addresses had the same id, and a member that rejoined discarded whatever it had.

**Fix.** The founders agree on a random token, from which etcd makes the id that stands in its log and in all its
messages. Data of another founding is never set aside, and its logs are not compared; the node names the folder. Without
a quorum, the founding that most members hold starts, once the others have stopped. Foundings by 0.4.0 all have one id:
two of those are told apart only if the returning log has a later term than the quorum. Without a quorum, the member of such a folder is started like any other.

**Cost.** A member on a folder of another founding has no vote until a person moves that folder. The wardens' messages
have more fields.
