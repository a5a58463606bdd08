#include "deploy/etcd/audit.hpp"

#include <xxhash.h>

#include <set>

#include "platform/real/etcd/entries.hpp"

namespace tidewright::deploy {
namespace {

using Json = EtcdAdmin::Json;
using platform::EtcdEntry;
using platform::EtcdGateway;

// Definitions and seeds come in pieces of up to a mebibyte, and their keys sort before this one.
constexpr std::string_view first_small_key = "e";
constexpr int large_entries_per_page = 8, small_entries_per_page = 200;
constexpr std::size_t flaws_max = 1000;

// What one member was found to hold.
struct Contents {
  std::uint64_t digest = 0, entries = 0;
  std::set<std::string> flaws;  // the keys whose seals do not hold

  void add(const EtcdEntry& entry) {
    digest = XXH3_64bits_withSeed(entry.key.data(), entry.key.size(), digest + entry.revision);
    digest = XXH3_64bits_withSeed(entry.stored.data(), entry.stored.size(), digest);
    ++entries;
    if (!entry.value() && flaws.size() < flaws_max) flaws.insert(entry.key);
  }
};

// One that all of them have reached.
Result<std::string> common_revision(EtcdAdmin& admin, const std::vector<std::size_t>& members) {
  std::uint64_t least = -1;
  for (const std::size_t member : members) {
    auto reply = admin.ask(member, "/v3/kv/range", {{"key", "AA=="}});
    TW_TRY(reply);
    least = std::min(least, EtcdGateway::number((*reply)["header"], "revision"));
  }
  return std::to_string(least);
}

bool hashes_agree(EtcdAdmin& admin, const std::vector<std::size_t>& members) {
  const auto status = admin.status(members.front());
  const auto revision = common_revision(admin, members);
  if (!status || !revision) return false;
  std::set<Json> hashes;
  for (const std::size_t member : members) {
    auto reply =
        admin.ask(member, "/v3/maintenance/hashkv", {{"revision", *revision}}, status->database_bytes);
    if (!reply) return false;
    hashes.insert((*reply)["hash"]);
  }
  return hashes.size() == 1;
}

// Each page is read from all at one revision. The whole may take longer than etcd keeps a revision.
Result<std::vector<Contents>> read_all(EtcdAdmin& admin, const std::vector<std::size_t>& members) {
  std::vector<Contents> contents(members.size());
  for (std::optional<std::string> from = ""; from;) {
    const auto revision = common_revision(admin, members);
    TW_TRY(revision);
    Json request = platform::etcd_range_of("");
    if (!from->empty()) request["key"] = platform::to_base64(*from);
    request["limit"] = *from < first_small_key ? large_entries_per_page : small_entries_per_page;
    request["revision"] = *revision;
    request["serializable"] = true;
    std::optional<std::string> next;
    for (std::size_t i = 0; i < members.size(); ++i) {
      auto reply = admin.ask(members[i], "/v3/kv/range", request);
      TW_TRY(reply);
      const std::vector<EtcdEntry> page = platform::etcd_entries_in(*reply);
      for (const EtcdEntry& entry : page) contents[i].add(entry);
      if ((*reply)["more"] != true || page.empty()) continue;
      // A damaged key may be anything, and must lead neither back nor past what the others hold.
      const std::string after = std::max(page.back().key, *from) + '\0';
      if (!next || after < *next) next = after;
    }
    from = next;
  }
  return contents;
}

// Whether `other` can take the place of `one`: its seals are better, or as good and most members agree.
bool outranks(const Contents& other, const Contents& one, const std::vector<Contents>& all) {
  if (other.digest == one.digest || !std::ranges::includes(one.flaws, other.flaws)) return false;
  if (other.flaws.size() < one.flaws.size()) return true;
  const auto standing = [&](const Contents& each) {
    return std::pair(std::ranges::count(all, each.digest, &Contents::digest), each.entries);
  };
  return standing(other) > standing(one);
}

Result<> write_again(EtcdAdmin& admin, const std::vector<std::size_t>& members, const std::string& key) {
  std::set<std::uint64_t> revisions;
  std::optional<EtcdEntry> sound;
  for (const std::size_t member : members) {
    auto reply = admin.ask(member, "/v3/kv/range", {{"key", platform::to_base64(key)}});
    TW_TRY(reply);
    const std::vector<EtcdEntry> found = platform::etcd_entries_in(*reply);
    revisions.insert(found.empty() ? 0 : found.front().revision);
    if (!found.empty() && found.front().value()) sound = found.front();
  }
  // Each member judges the comparison for itself, and they must all judge alike.
  if (!sound || revisions.size() > 1) return {};
  const Json put{{"key", platform::to_base64(key)}, {"value", platform::to_base64(sound->stored)}};
  TW_TRY(admin.ask(members.front(), "/v3/kv/txn",
                   {{"compare", Json::array({platform::etcd_expectation(key, sound->revision)})},
                    {"success", Json::array({{{"request_put", put}}})}}));
  return {};
}

}  // namespace

bool Audit::passes(std::size_t member) const {
  return std::ranges::count(read, member) > 0 && std::ranges::count(damaged, member) == 0;
}

Result<Audit> audit_members(EtcdAdmin& admin) {
  Audit audit{.read = admin.all_in_quorum()};
  if (audit.read.empty()) return unavailable("etcd has no quorum");
  if (audit.read.size() == 1 || hashes_agree(admin, audit.read)) return audit;
  const auto all = read_all(admin, audit.read);
  TW_TRY(all);
  std::set<std::uint64_t> digests;
  std::set<std::string> flaws;
  for (std::size_t i = 0; i < all->size(); ++i) {
    const Contents& one = (*all)[i];
    if (std::ranges::any_of(*all, [&](const Contents& other) { return outranks(other, one, *all); })) {
      audit.damaged.push_back(audit.read[i]);
    } else {
      digests.insert(one.digest);
      flaws.insert(one.flaws.begin(), one.flaws.end());
    }
  }
  audit.agreed = digests.size() == 1;
  if (audit.agreed) return audit;
  for (const std::string& key : flaws) TW_TRY(write_again(admin, audit.read, key));
  return audit;
}

Result<bool> holds_only_sound_entries(EtcdAdmin& admin, std::size_t member) {
  const auto contents = read_all(admin, {member});
  TW_TRY(contents);
  return contents->front().flaws.empty();
}

}  // namespace tidewright::deploy
