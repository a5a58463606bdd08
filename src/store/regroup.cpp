#include "store/regroup.hpp"

#include <fmt/format.h>

#include "store/drain_notes.hpp"
#include "store/log.hpp"
#include "store/paper_files.hpp"
#include "store/seeds.hpp"

namespace tidewright::store {
namespace {

constexpr std::size_t folders_with_every_deed = 3;

struct Listed {
  IdleFolder* folder = nullptr;
  std::set<std::string> names;
  std::set<JobId> deeds, jobs;  // the latter have a deed or chunks
  std::uint64_t bytes = 0;
};

Result<> list_into(std::vector<Listed>& all, IdleFolders folders) {
  for (IdleFolder* folder : folders) {
    const auto files = folder->list();
    TW_TRY(files);
    Listed& listed = all.emplace_back(Listed{folder});
    for (const auto& [name, size, edition] : *files) {
      listed.names.insert(name);
      listed.bytes += size;
      if (const auto job = deed_named_by(name)) listed.deeds.insert(*job);
      if (const auto job = job_named_by(name)) listed.jobs.insert(*job);
    }
    listed.jobs.insert(listed.deeds.begin(), listed.deeds.end());
  }
  return {};
}

Result<Bytes> read_if_there(const Listed& listed, const std::string& name) {
  return listed.names.contains(name) ? listed.folder->read(name) : Bytes();
}

// Returns the jobs that were deleted.
Result<std::set<JobId>> spread_burials(std::span<Listed> all, std::size_t staying, ClusterId cluster) {
  std::set<JobId> buried;
  for (const Listed& listed : all) {
    const Result<Bytes> bytes = read_if_there(listed, burials_name);
    TW_TRY(bytes);
    buried.merge(burials_in(*bytes, cluster));
  }
  for (const Listed& listed : all.first(staying)) {
    const Result<Bytes> bytes = read_if_there(listed, burials_name);
    TW_TRY(bytes);
    std::set<JobId> news;
    std::ranges::set_difference(buried, burials_in(*bytes, cluster), std::inserter(news, news.end()));
    if (!news.empty()) TW_TRY(listed.folder->append(burials_name, burial_lines(news, cluster)));
  }
  return buried;
}

Result<> spread_drains(std::span<Listed> all, std::size_t staying, ClusterId cluster) {
  Drains latest;
  std::vector<Drains> noted;
  for (const Listed& listed : all) {
    const Result<Bytes> bytes = read_if_there(listed, drains_name);
    TW_TRY(bytes);
    merge(latest, noted.emplace_back(drains_in(*bytes, cluster)));
  }
  for (std::size_t index = 0; index < staying; ++index) {
    const Drains news = merge(noted[index], latest);
    if (!news.empty()) TW_TRY(all[index].folder->append(drains_name, drain_lines(news, cluster)));
  }
  return {};
}

Result<> spread_deed(JobId job, std::span<Listed> all, std::size_t staying, ClusterId cluster) {
  Deed best;
  std::vector<Filed> filed;
  for (const Listed& listed : all) {
    const Result<Bytes> bytes = read_if_there(listed, deed_name(job));
    TW_TRY(bytes);
    Deed deed = deed_file_in(*bytes, job, cluster).deed;
    filed.push_back({!deed.definition.empty(), deed.stamp});
    merge(best, std::move(deed));
  }
  for (std::size_t index = 0; index < staying; ++index) {
    if (index >= folders_with_every_deed && !all[index].jobs.contains(job)) continue;
    const Bytes pages = pages_to_add(best, filed[index], job, cluster);
    if (!pages.empty()) TW_TRY(all[index].folder->append(deed_name(job), pages));
  }
  return {};
}

std::string stem_of(const std::string& name) { return name.substr(0, name.find('.') + 1); }

// A file of chunks, and what belongs to it.
std::vector<std::string> namesakes(const Listed& listed, const std::string& name) {
  const std::string stem = stem_of(name);
  return {listed.names.lower_bound(stem), listed.names.lower_bound(stem + '\x7f')};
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
  to.bytes += from.bytes;
  for (const std::string& name : from.names) {
    if (name == burials_name || name == drains_name || deed_named_by(name) || format_named_by(name))
      TW_TRY(from.folder->remove(name));
  }
  return {};
}

}  // namespace

Result<> check_owner(IdleFolders folders, ClusterId cluster) {
  std::vector<Listed> all;
  TW_TRY(list_into(all, folders));
  for (const Listed& listed : all) {
    for (const JobId job : listed.deeds) {
      const Result<Bytes> bytes = listed.folder->read(deed_name(job));
      TW_TRY(bytes);
      if (!deed_file_in(*bytes, job, cluster).foreign) continue;
      return bad_input(fmt::format(
          "{} holds job {:016x} of another cluster; give that cluster's file, or move the folder away",
          listed.folder->name(), job));
    }
  }
  return {};
}

Result<> regroup(IdleFolders staying, IdleFolders leaving, ClusterId cluster) {
  TW_CHECK(!staying.empty());
  std::vector<Listed> all;
  TW_TRY(list_into(all, staying));
  TW_TRY(list_into(all, leaving));
  const Result<std::set<JobId>> buried = spread_burials(all, staying.size(), cluster);
  TW_TRY(buried);
  TW_TRY(spread_drains(all, staying.size(), cluster));
  std::set<JobId> jobs;
  for (const Listed& listed : all)
    std::ranges::set_difference(listed.deeds, *buried, std::inserter(jobs, jobs.end()));
  for (const JobId job : jobs) TW_TRY(spread_deed(job, all, staying.size(), cluster));

  const std::span<Listed> takers = std::span(all).first(staying.size());
  for (const Listed& listed : std::span(all).subspan(staying.size()))
    TW_TRY(empty_into(listed, *std::ranges::min_element(takers, {}, &Listed::bytes)));
  return {};
}

}  // namespace tidewright::store
