#include "store/paper_files.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/stored.hpp"

namespace tidewright::store {
namespace {

JobId id_in(std::string_view text) {
  JobId job = 0;
  std::from_chars(text.data(), text.data() + std::min<std::size_t>(text.size(), 16), job, 16);
  return job;
}

// Each line checks itself, so damage costs only the lines that it touches.
std::string burial_of(JobId job, std::uint64_t seal) {
  return fmt::format("{:016x}{:016x}\n", job, XXH3_64bits_withSeed(&job, sizeof job, seal));
}

// A job's file is a run of these, each behind a Head. After damage the next Head is searched for.
struct Page {
  ClusterId cluster = 0;
  JobId job = 0;
  Deed part;

  void fields(auto& visit) {
    visit(1, cluster);
    visit(2, job);
    visit(3, part);
  }
};

struct Head {
  static constexpr std::uint64_t signature = 0x3172657061507754;  // "TwPaper1"

  std::uint64_t magic = signature;
  std::uint64_t bytes = 0;
};

void add_page(Bytes& to, const Page& page) {
  const Bytes bytes = stored::encode(page);
  append(to, bytes_of(Head{.bytes = bytes.size()}));
  append(to, bytes);
}

}  // namespace

Bytes burial_lines(const std::set<JobId>& jobs, std::uint64_t seal) {
  Bytes lines;
  for (const JobId job : jobs) {
    const std::string line = burial_of(job, seal);
    append(lines, std::as_bytes(std::span(line)));
  }
  return lines;
}

std::set<JobId> burials_in(ByteView bytes, std::uint64_t seal) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  std::set<JobId> jobs;
  for (std::size_t at = 0; at + burial_bytes <= text.size(); ++at) {
    if (text[at + burial_bytes - 1] != '\n') continue;
    const std::string_view line = text.substr(at, burial_bytes);
    if (line == burial_of(id_in(line), seal)) jobs.insert(id_in(line));
  }
  return jobs;
}

std::string deed_name(JobId job) { return fmt::format("{:016x}.job", job); }

std::optional<JobId> deed_named_by(const std::string& name) {
  const JobId job = id_in(name);
  return name.ends_with(".job") && name == deed_name(job) ? std::optional(job) : std::nullopt;
}

void merge(Deed& deed, Deed part) {
  if (!part.definition.empty()) deed.definition = std::move(part.definition);
  if (part.record.empty() || !part.stamp.replaces(deed.stamp)) return;
  deed.record = std::move(part.record);
  deed.stamp = part.stamp;
}

DeedFile deed_file_in(ByteView rest, JobId job, std::optional<ClusterId> cluster) {
  DeedFile contents{.cluster = cluster};
  const ByteView signature = bytes_of(Head::signature);
  while ((rest = {std::ranges::search(rest, signature).begin(), rest.end()}).size() >= sizeof(Head)) {
    const std::uint64_t bytes = load<Head>(rest.data()).bytes;
    // A last page with too great a length is damaged too: it could not be read once another follows it.
    auto page =
        stored::decode<Page>(rest.subspan(sizeof(Head), bytes <= rest.size() - sizeof(Head) ? bytes : 0));
    rest = rest.subspan(page ? sizeof(Head) + bytes : 1);
    if (!page || page->job != job) continue;
    if (!contents.cluster) contents.cluster = page->cluster;
    contents.foreign |= page->cluster != contents.cluster;
    if (page->cluster == contents.cluster) merge(contents.deed, std::move(page->part));
  }
  return contents;
}

Bytes pages_to_add(Deed deed, Filed& filed, JobId job, ClusterId cluster) {
  Bytes pages;
  if (!deed.definition.empty() && !std::exchange(filed.defined, true))
    add_page(pages, {cluster, job, {.definition = std::move(deed.definition)}});
  if (!deed.record.empty() && deed.stamp.replaces(filed.stamp)) {
    filed.stamp = deed.stamp;
    add_page(pages, {cluster, job, {.record = std::move(deed.record), .stamp = deed.stamp}});
  }
  return pages;
}

}  // namespace tidewright::store
