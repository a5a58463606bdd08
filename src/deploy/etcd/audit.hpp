// Whether the members of etcd hold the same entries, and sound ones. etcd itself never looks.
#pragma once

#include "deploy/etcd/admin.hpp"

namespace tidewright::deploy {

struct Audit {
  std::vector<std::size_t> read;     // the members that answered
  std::vector<std::size_t> damaged;  // those of them that another could replace with no loss
  bool agreed = true;                // all the others hold the same

  bool passes(std::size_t member) const;
};

// Compares the members' own hashes, and reads all their entries only if those differ. If no member is wholly
// sound, each damaged entry is written again from a member that has it intact.
// `witness` is the data of a member that is stopped. It decides between members whose seals are equally good,
// before a copy of either can outvote the other.
Result<Audit> audit_members(EtcdAdmin& admin, const std::filesystem::path& witness = {});

// For members that agree. Reads every entry of one, and says whether all their seals hold. Those that do not
// are first written again from `old_data`, as far as it has them.
Result<bool> check_against_old_data(EtcdAdmin& admin, std::size_t member,
                                    std::span<const std::filesystem::path> old_data);

}  // namespace tidewright::deploy
