#include "deploy/etcd/audit.hpp"

#include <xxhash.h>

#include <set>

#include "deploy/etcd/salvage.hpp"

namespace tidewright::deploy {
namespace {

using Json = EtcdAdmin::Json;
using platform::EtcdEntry;
using platform::EtcdGateway;

// Definitions and seeds come in pieces of up to a mebibyte, and their keys sort before this one.
constexpr std::string_view first_small_key = "e";
constexpr int large_entries_per_page = 8, small_entries_per_page = 200;
constexpr std::size_t flaws_max = 1000, salvages_max = 16;

// What one member was found to hold.
struct Contents {
  std::uint64_t digest = 0, entries = 0;
  std::set<std::string> flaws;      // the keys whose seals do not hold
  std::vector<EtcdEntry> disputed;  // the first few that some other member lacks, or has otherwise
  std::size_t witnessed = 0;        // how many of those a stopped member has too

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

void note_disputes(const std::vector<std::vector<EtcdEntry>>& pages, const std::optional<std::string>& end,
                   std::vector<Contents>& contents) {
  for (std::size_t i = 0; i < pages.size(); ++i) {
    for (const EtcdEntry& entry : pages[i]) {
      const auto is_it = [&](const EtcdEntry& other) {
        return other.revision == entry.revision && other.key == entry.key;
      };
      const auto lacks_it = [&](const auto& page) { return std::ranges::none_of(page, is_it); };
      if ((!end || entry.key < *end) && contents[i].disputed.size() < salvages_max &&
          std::ranges::any_of(pages, lacks_it)) {
        contents[i].disputed.push_back({.key = entry.key, .revision = entry.revision});
      }
    }
  }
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
    std::vector<std::vector<EtcdEntry>> pages;
    for (std::size_t i = 0; i < members.size(); ++i) {
      auto reply = admin.ask(members[i], "/v3/kv/range", request);
      TW_TRY(reply);
      const std::vector<EtcdEntry>& page = pages.emplace_back(platform::etcd_entries_in(*reply));
      for (const EtcdEntry& entry : page) contents[i].add(entry);
      if ((*reply)["more"] != true || page.empty()) continue;
      // A damaged key may be anything, and must lead neither back nor past what the others hold.
      const std::string after = std::max(page.back().key, *from) + '\0';
      if (!next || after < *next) next = after;
    }
    note_disputes(pages, next, contents);
    from = next;
  }
  return contents;
}

// Whether `other` can take the place of `one`: its seals are better, or as good and most members agree.
bool outranks(const Contents& other, const Contents& one, const std::vector<Contents>& all) {
  if (other.digest == one.digest || !std::ranges::includes(one.flaws, other.flaws)) return false;
  if (other.flaws.size() < one.flaws.size())  // unless it has lost sound entries along with the flawed
    return other.entries - other.flaws.size() >= one.entries - one.flaws.size();
  const auto standing = [&](const Contents& each) {
    return std::tuple(std::ranges::count(all, each.digest, &Contents::digest), each.witnessed, each.entries);
  };
  return standing(other) > standing(one);
}

// With revision 0 if there is none.
Result<EtcdEntry> read_one(EtcdAdmin& admin, std::size_t member, const std::string& key) {
  auto reply = admin.ask(member, "/v3/kv/range", {{"key", platform::to_base64(key)}});
  TW_TRY(reply);
  const std::vector<EtcdEntry> found = platform::etcd_entries_in(*reply);
  return found.empty() ? EtcdEntry{key} : found.front();
}

// Unless it has been written since. Each member judges that for itself, so it must stand alike in all.
Result<> replace(EtcdAdmin& admin, std::size_t member, const EtcdEntry& flawed, const EtcdEntry& sound) {
  Json compare = Json::array({platform::etcd_expectation(flawed.key, flawed.revision)});
  const Json put{{"key", platform::to_base64(sound.key)}, {"value", platform::to_base64(sound.stored)}};
  Json success = Json::array({{{"request_put", put}}});
  if (sound.key != flawed.key) {
    const auto present = read_one(admin, member, sound.key);
    TW_TRY(present);
    if (present->revision != 0) success.clear();  // a later one stands
    compare.push_back(platform::etcd_expectation(sound.key, present->revision));
    success.push_back({{"request_delete_range", {{"key", platform::to_base64(flawed.key)}}}});
  }
  TW_TRY(admin.ask(member, "/v3/kv/txn", {{"compare", compare}, {"success", success}}));
  return {};
}

Result<> write_again(EtcdAdmin& admin, const std::vector<std::size_t>& members, const std::string& key) {
  std::set<std::uint64_t> revisions;
  std::optional<EtcdEntry> sound;
  for (const std::size_t member : members) {
    const auto found = read_one(admin, member, key);
    TW_TRY(found);
    revisions.insert(found->revision);
    if (found->value()) sound = *found;
  }
  return sound && revisions.size() == 1 ? replace(admin, members.front(), *sound, *sound) : Result<>();
}

Result<> salvage(EtcdAdmin& admin, std::size_t member, const std::string& key,
                 std::span<const std::filesystem::path> old_data) {
  const auto flawed = read_one(admin, member, key);
  TW_TRY(flawed);
  for (const std::filesystem::path& folder : old_data) {
    for (const EtcdEntry& sound : salvage_entries(folder, flawed->revision)) {
      if (sound.key == key || sound.stored == flawed->stored) return replace(admin, member, *flawed, sound);
    }
  }
  return {};
}

}  // namespace

bool Audit::passes(std::size_t member) const {
  return std::ranges::count(read, member) > 0 && std::ranges::count(damaged, member) == 0;
}

Result<Audit> audit_members(EtcdAdmin& admin, const std::filesystem::path& witness) {
  Audit audit{.read = admin.all_in_quorum()};
  if (audit.read.empty()) return unavailable("etcd has no quorum");
  if (audit.read.size() == 1 || hashes_agree(admin, audit.read)) return audit;
  auto all = read_all(admin, audit.read);
  TW_TRY(all);
  for (Contents& one : *all) {
    one.witnessed = std::ranges::count_if(one.disputed, [&](const EtcdEntry& entry) {
      return !witness.empty() &&
             std::ranges::count(salvage_entries(witness, entry.revision), entry.key, &EtcdEntry::key) > 0;
    });
  }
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

Result<bool> check_against_old_data(EtcdAdmin& admin, std::size_t member,
                                    std::span<const std::filesystem::path> old_data) {
  auto contents = read_all(admin, {member});
  TW_TRY(contents);
  if (contents->front().flaws.empty()) return true;
  std::size_t left = salvages_max;
  for (const std::string& key : contents->front().flaws) {
    if (left-- == 0) break;
    TW_TRY(salvage(admin, member, key, old_data));
  }
  contents = read_all(admin, {member});
  TW_TRY(contents);
  return contents->front().flaws.empty();
}

}  // namespace tidewright::deploy
