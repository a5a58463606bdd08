#include "store/regroup.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/stored.hpp"
#include "store/disk_list.hpp"
#include "store/drain_notes.hpp"
#include "store/log.hpp"
#include "store/paper_files.hpp"
#include "store/seeds.hpp"

namespace tidewright::store {
namespace {

constexpr std::size_t folders_with_every_deed = 3;

struct Listed {
  IdleFolder* folder = nullptr;
  std::set<std::string> names, unreadable;
  std::set<JobId> deeds, jobs;  // the latter have a deed, chunks or seeds here, or are about to
  std::uint64_t bytes = 0;
  std::uint64_t serial = 0;  // of its last disk list, under any seal
  Affirmations ended;        // by its notes
};

Result<> list_into(std::vector<Listed>& all, IdleFolders folders) {
  for (IdleFolder* folder : folders) {
    const auto files = folder->list();
    TW_TRY(files);
    Listed& listed = all.emplace_back(Listed{folder});
    for (const auto& [name, size, edition] : *files) {
      listed.names.insert(name);
      listed.bytes += size;
      if (is_list(name)) listed.serial = std::max(listed.serial, serial_named_by(name));
      if (const auto job = deed_named_by(name)) listed.deeds.insert(*job);
      if (const auto job = job_named_by(name))
        listed.jobs.insert(name.ends_with(seeds_suffix) ? seeds_id(*job) : *job);
    }
    listed.jobs.insert(listed.deeds.begin(), listed.deeds.end());
  }
  return {};
}

// Gives `take` each folder's file of that name in turn, or no bytes. One that cannot be read is left as it
// is, and done without if `take` has said of another that it will do.
Result<> read_each(std::span<Listed> all, const std::string& name,
                   const std::function<bool(ByteView)>& take) {
  Result<> all_read;
  bool one_will_do = false;
  for (Listed& listed : all) {
    const Result<Bytes> bytes = listed.names.contains(name) ? listed.folder->read(name) : Bytes();
    one_will_do |= take(bytes ? ByteView(*bytes) : ByteView());
    if (bytes) continue;
    all_read =
        failure(bytes.error().message + "; no other folder has a copy, so mend that file, or remove it");
    listed.unreadable.insert(name);
  }
  return one_will_do ? Result<>() : all_read;
}

Result<> add_to(const Listed& listed, const std::string& name, ByteView bytes) {
  return listed.unreadable.contains(name) ? Result<>() : listed.folder->append(name, bytes);
}

bool is_whole(const Deed& deed) { return !deed.definition.empty() && !deed.record.empty(); }

// A deletion is noted on two disks wherever there are two to be had, so only one file may be done without.
Result<std::vector<std::set<JobId>>> read_burials(std::span<Listed> all, std::uint64_t seal) {
  std::vector<std::set<JobId>> noted;
  TW_TRY(read_each(all, burials_name, [&](ByteView file) {
    Affirmations& ended = all[noted.size()].ended;
    return !noted.emplace_back(burials_in(file, seal, ended)).empty();
  }));
  std::vector<std::string> unread;
  for (const Listed& listed : all)
    if (listed.unreadable.contains(burials_name))
      unread.push_back(listed.folder->name() + "/" + burials_name);
  if (unread.size() < 2) return noted;
  return failure(
      fmt::format("cannot read {}; they may alone note a deletion, so mend those files, or remove them",
                  fmt::join(unread, ", ")));
}

Result<std::vector<Drains>> read_drains(std::span<Listed> all, ClusterId cluster) {
  std::vector<Drains> noted;
  TW_TRY(read_each(all, drains_name,
                   [&](ByteView file) { return !noted.emplace_back(drains_in(file, cluster)).empty(); }));
  return noted;
}

std::set<JobId> all_of(const std::vector<std::set<JobId>>& sets) {
  std::set<JobId> jobs;
  for (const std::set<JobId>& each : sets) jobs.insert(each.begin(), each.end());
  return jobs;
}

// Whether a deed has a restore that came after the deletion: see Stamp::affirmed.
Result<bool> is_void(JobId job, std::uint64_t ended, std::span<Listed> all, ClusterId cluster) {
  std::uint64_t affirmed = 0;
  TW_TRY(read_each(all, deed_name(job), [&](ByteView file) {
    affirmed = std::max(affirmed, deed_file_in(file, job, cluster).deed.stamp.affirmed);
    return true;
  }));
  return affirmed > ended;
}

// Returns the jobs that were deleted. Void notes are taken back.
Result<std::set<JobId>> spread_burials(std::span<Listed> all, std::size_t staying, ClusterId cluster,
                                       std::uint64_t seal) {
  const auto noted = read_burials(all, seal);
  TW_TRY(noted);
  Affirmations ended;
  for (const Listed& listed : all) merge(ended, listed.ended);
  std::set<JobId> buried;
  for (const JobId job : all_of(*noted)) {
    const Result<bool> is_outranked = is_void(job, ended[job], all, cluster);
    TW_TRY(is_outranked);
    if (!*is_outranked) buried.insert(job);
  }
  for (std::size_t index = 0; index < staying; ++index) {
    std::set<JobId> news, pardoned;
    std::ranges::set_difference((*noted)[index], buried, std::inserter(pardoned, pardoned.end()));
    if (!pardoned.empty()) TW_TRY(add_to(all[index], burials_name, pardon_lines(pardoned, seal)));
    std::ranges::set_difference(buried, (*noted)[index], std::inserter(news, news.end()));
    for (const auto& [job, affirmed] : ended)
      if (buried.contains(job) && all[index].ended[job] < affirmed) news.insert(job);
    if (!news.empty()) TW_TRY(add_to(all[index], burials_name, burial_lines(news, seal, ended)));
  }
  return buried;
}

Result<> spread_drains(std::span<Listed> all, std::size_t staying, ClusterId cluster) {
  auto noted = read_drains(all, cluster);
  TW_TRY(noted);
  Drains latest;
  for (const Drains& each : *noted) merge(latest, each);
  for (std::size_t index = 0; index < staying; ++index) {
    const Drains news = merge((*noted)[index], latest);
    if (!news.empty()) TW_TRY(add_to(all[index], drains_name, drain_lines(news, cluster)));
  }
  return {};
}

Result<> spread_deed(JobId job, std::span<Listed> all, std::size_t staying, ClusterId cluster) {
  Deed best;
  std::vector<Filed> filed;
  TW_TRY(read_each(all, deed_name(job), [&](ByteView file) {
    Deed deed = deed_file_in(file, job, cluster).deed;
    filed.push_back(Filed::of(deed));
    merge(best, std::move(deed));
    return is_whole(best);
  }));
  for (std::size_t index = 0; index < staying; ++index) {
    if (index >= folders_with_every_deed && !all[index].jobs.contains(job)) continue;
    const Bytes pages = pages_to_add(best, filed[index], job, cluster);
    if (!pages.empty()) TW_TRY(add_to(all[index], deed_name(job), pages));
  }
  return {};
}

// A list that is damaged or unreadable may name disks that no other does, unless a later one is sound. But
// one beside a sound list was torn as it was written, and so nothing rests on it.
Result<DiskList> read_last_list(std::span<Listed> all, std::uint64_t seal) {
  DiskList last{.version = {.founding = seal}};
  std::map<std::uint64_t, std::string> lost;  // by serial, with what is wrong
  for (const Listed& listed : all) {
    std::map<std::uint64_t, std::string> damaged;
    bool has_sound = false;
    for (const std::string& name : listed.names) {
      const std::optional<std::uint64_t> serial = list_named_by(name, seal);
      if (!serial) continue;
      const Result<Bytes> file = listed.folder->read(name);
      std::optional<DiskList> list = file ? list_in(*file, seal) : std::nullopt;
      if (!file) lost[*serial] = file.error().message;
      if (!list) damaged[*serial] = fmt::format("{}/{} is damaged", listed.folder->name(), name);
      has_sound |= list.has_value();
      if (list && list->version.serial > last.version.serial) last = std::move(*list);
    }
    if (!has_sound) lost.merge(damaged);
  }
  if (lost.empty() || lost.rbegin()->first <= last.version.serial) return last;
  return failure(
      lost.rbegin()->second +
      "; it lists the cluster's disks, so mend that file, or if all their folders are here, remove it");
}

// Lists those that stay, and any disk that was listed and is not here, since that may know better. A folder
// that is new gets its identity now, as it may be given all that there is of a job.
Result<> spread_list(std::span<Listed> all, std::size_t staying, std::uint64_t seal) {
  Result<DiskList> last = read_last_list(all, seal);
  TW_TRY(last);
  DiskList& list = *last;
  std::vector<DiskId> ids(all.size());
  for (std::size_t index = 0; index < all.size(); ++index) {
    for (const std::string& name : all[index].names) {
      if (format_named_by(name) && ids[index] == 0) ids[index] = std::strtoull(name.c_str(), nullptr, 16);
    }
    list.version.serial = std::max(list.version.serial, all[index].serial);
  }
  for (const DiskId disk : ids) list.disks.erase(disk);
  const std::uint64_t salt =
      XXH3_64bits_withSeed(ids.data(), ids.size() * sizeof(DiskId), seal + ++list.version.serial);
  for (std::size_t index = 0; index < staying; ++index) {
    if (ids[index] == 0) {
      ids[index] = XXH3_64bits_withSeed(&index, sizeof index, salt) | 1;
      TW_TRY(all[index].folder->append(identity_name(ids[index], stored::format), bytes_of('\n')));
    }
    list.disks[ids[index]];
  }
  const std::string own = list_name(list.version.serial, seal);
  const Bytes line = list_line(list, seal);
  for (Listed& listed : all.first(staying)) TW_TRY(listed.folder->append(own, line));
  for (Listed& listed : all) {
    for (const std::string& name : listed.names)
      if (is_list(name) && (name != own || &listed >= all.data() + staying))
        TW_TRY(listed.folder->remove(name));
  }
  return {};
}

std::string stem_of(const std::string& name) { return name.substr(0, name.find('.') + 1); }

// A file of chunks, and what belongs to it.
std::vector<std::string> namesakes(const Listed& listed, const std::string& name) {
  const std::string stem = stem_of(name);
  return {listed.names.lower_bound(stem), listed.names.lower_bound(stem + '\x7f')};
}

// The papers of the folders that leave are removed, so each must have come to one that stays.
Result<> check_papers_are_kept(std::span<Listed> all, std::size_t staying) {
  if (staying == all.size()) return {};
  const std::span<Listed> keepers = all.first(std::min(staying, folders_with_every_deed));
  for (const std::string& name : all.front().unreadable) {
    if (!std::ranges::all_of(keepers, [&](const Listed& each) { return each.unreadable.contains(name); }))
      continue;
    return failure(
        fmt::format("cannot read {}/{}, nor its like in the next folders that stay: mend that file, "
                    "or remove it",
                    all.front().folder->name(), name));
  }
  return {};
}

// One for each folder that leaves.
std::vector<Listed*> choose_takers(std::span<Listed> all, std::size_t staying) {
  std::vector<Listed*> takers;
  for (const Listed& from : all.subspan(staying)) {
    Listed* to = takers.emplace_back(&*std::ranges::min_element(all.first(staying), {}, &Listed::bytes));
    to->bytes += from.bytes;
    to->jobs.insert(from.jobs.begin(), from.jobs.end());
  }
  return takers;
}

Result<> empty_into(const Listed& from, Listed& to) {
  for (const std::string& name : from.names) {
    const std::optional<JobId> job = job_named_by(name);
    if (!job) continue;
    // Nodes number their files by the clock, so low numbers are free.
    std::string as = name;
    for (std::uint64_t number = 0; !namesakes(to, as).empty(); ++number)
      as = log_name(*job, number, name.ends_with(seeds_suffix));
    for (const std::string& each : namesakes(from, name)) {
      const std::string renamed = stem_of(as) + each.substr(stem_of(name).size());
      TW_TRY(from.folder->give(each, *to.folder, renamed));
      to.names.insert(renamed);
    }
  }
  for (const std::string& name : from.names) {
    if (from.unreadable.contains(name)) continue;
    if (is_paper(name) || format_named_by(name)) TW_TRY(from.folder->remove(name));
  }
  return {};
}

}  // namespace

bool is_paper(const std::string& name) {
  return name == burials_name || name == drains_name || deed_named_by(name);
}

Result<> check_papers(IdleFolders folders, ClusterId cluster, Opening opening) {
  std::vector<Listed> all;
  TW_TRY(list_into(all, folders));
  TW_TRY(read_last_list(all, burial_seal(cluster, opening)));
  TW_TRY(read_drains(all, cluster));
  const auto buried = read_burials(all, burial_seal(cluster, opening)).map(all_of);
  TW_TRY(buried);
  std::set<JobId> jobs;
  for (const Listed& listed : all) jobs.insert(listed.deeds.begin(), listed.deeds.end());
  for (const JobId job : jobs) {
    const Listed *next = all.data(), *foreign = nullptr;
    const Result<> read = read_each(all, deed_name(job), [&](ByteView file) {
      const DeedFile contents = deed_file_in(file, job, cluster);
      if (contents.foreign) foreign = next;
      ++next;
      return is_whole(contents.deed) || buried->contains(job);
    });
    if (foreign != nullptr) {
      return bad_input(fmt::format(
          "{} holds job {:016x} of another cluster; give that cluster's file, or move the folder away",
          foreign->folder->name(), job));
    }
    TW_TRY(read);
  }
  return {};
}

Result<Affirmations> without_void(const Affirmations& notes, IdleFolders folders, ClusterId cluster) {
  std::vector<Listed> all;
  TW_TRY(list_into(all, folders));
  Affirmations valid;
  for (const auto& [job, ended] : notes) {
    const Result<bool> is_outranked = is_void(job, ended, all, cluster);
    TW_TRY(is_outranked);
    if (!*is_outranked) valid[job] = ended;
  }
  return valid;
}

Result<std::set<JobId>> stored_among(const Affirmations& jobs, IdleFolders folders, ClusterId cluster) {
  std::vector<Listed> all;
  TW_TRY(list_into(all, folders));
  std::set<JobId> with_chunks, stored;
  for (const Listed& listed : all)
    for (const std::string& name : listed.names)
      if (const auto job = job_named_by(name); job && jobs.contains(*job)) with_chunks.insert(*job);
  for (const JobId job : with_chunks) {
    TW_TRY(read_each(all, deed_name(job), [&](ByteView file) {
      if (deed_file_in(file, job, cluster).deed.bytes() > 0) stored.insert(job);
      return stored.contains(job);
    }));
  }
  return stored;
}

Result<> list_disks(IdleFolders folders, ClusterId cluster, Opening opening) {
  std::vector<Listed> all;
  TW_TRY(list_into(all, folders));
  return spread_list(all, all.size(), burial_seal(cluster, opening));
}

Result<> regroup(IdleFolders staying, IdleFolders leaving, ClusterId cluster, Opening opening) {
  TW_CHECK(!staying.empty());
  std::vector<Listed> all;
  TW_TRY(list_into(all, staying));
  TW_TRY(list_into(all, leaving));
  const Result<std::set<JobId>> buried =
      spread_burials(all, staying.size(), cluster, burial_seal(cluster, opening));
  TW_TRY(buried);
  TW_TRY(spread_drains(all, staying.size(), cluster));
  std::set<JobId> jobs;
  for (const Listed& listed : all)
    std::ranges::set_difference(listed.deeds, *buried, std::inserter(jobs, jobs.end()));
  // The deeds go first, since seeds without one pass for an upload that was given up.
  const std::vector<Listed*> takers = choose_takers(all, staying.size());
  for (const JobId job : jobs) TW_TRY(spread_deed(job, all, staying.size(), cluster));
  TW_TRY(check_papers_are_kept(all, staying.size()));
  TW_TRY(spread_list(all, staying.size(), burial_seal(cluster, opening)));
  for (std::size_t index = 0; index < takers.size(); ++index)
    TW_TRY(empty_into(all[staying.size() + index], *takers[index]));
  return {};
}

}  // namespace tidewright::store
