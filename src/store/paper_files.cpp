#include "store/paper_files.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <numeric>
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

std::uint64_t pardon_seal(std::uint64_t seal) { return XXH3_64bits(&seal, sizeof seal); }

std::uint64_t affirmation_seal(JobId job, std::uint64_t seal) {
  return XXH3_64bits_withSeed(&job, sizeof job, ~seal);
}

// The job of a line that differs from a sound one in at most one byte. Seals are random and have 64 bits,
// so no line of another comes that near.
std::optional<JobId> job_of_line(std::string_view line, std::uint64_t seal) {
  const auto is_near = [&](JobId job) {
    const std::string sound = burial_of(job, seal);
    return std::inner_product(line.begin(), line.end(), sound.begin(), 0, std::plus(), std::not_equal_to()) <=
           1;
  };
  std::string digits(line.substr(0, 16));
  std::ranges::replace_if(
      digits, [](unsigned char digit) { return std::isxdigit(digit) == 0; }, '0');
  const JobId written = id_in(digits), checksum = id_in(line.substr(16));
  if (is_near(written)) return written;
  for (int shift = 0; shift < 64; shift += 4) {
    for (JobId change = 1; change < 16; ++change) {
      const JobId job = written ^ (change << shift);
      if (XXH3_64bits_withSeed(&job, sizeof job, seal) == checksum && is_near(job)) return job;
    }
  }
  return std::nullopt;
}

// A job's file is a run of these, each behind a Head.
struct Page {  // size_of_page() knows these three fields: new ones belong in Deed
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

// No checksum covers a Head, so a page is found by its own mark, and measured by its own fields.
std::size_t size_of_page(ByteView rest) try {
  constexpr std::size_t mark_and_format_bytes = 8, checksum_bytes = 8;
  if (rest.size() < mark_and_format_bytes + checksum_bytes) return 0;
  protozero::pbf_reader fields(reinterpret_cast<const char*>(rest.data()) + mark_and_format_bytes,
                               rest.size() - mark_and_format_bytes - checksum_bytes);
  for (schema::Number number = 1; number <= 3; ++number) {
    if (!fields.next() || fields.tag() != number) return 0;
    fields.skip();
  }
  return rest.size() - fields.length();
} catch (const protozero::exception&) {
  return 0;
}

}  // namespace

void merge(Affirmations& notes, const Affirmations& other) {
  for (const auto& [job, affirmed] : other) notes[job] = std::max(notes[job], affirmed);
}

Bytes burial_lines(const std::set<JobId>& jobs, std::uint64_t seal, const Affirmations& ended) {
  Bytes lines;
  for (const JobId job : jobs) {
    std::string line = burial_of(job, seal);
    if (ended.contains(job) && ended.at(job) > 0)
      line += burial_of(ended.at(job), affirmation_seal(job, seal));
    append(lines, std::as_bytes(std::span(line)));
  }
  return lines;
}

Bytes pardon_lines(const std::set<JobId>& jobs, std::uint64_t seal) {
  return burial_lines(jobs, pardon_seal(seal));
}

std::set<JobId> burials_in(ByteView bytes, std::uint64_t seal) {
  Affirmations ended;
  return burials_in(bytes, seal, ended);
}

std::set<JobId> burials_in(ByteView bytes, std::uint64_t seal, Affirmations& ended) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  std::set<JobId> jobs;
  JobId last_noted = 0;
  for (std::size_t at = 0, next = 0; at + burial_bytes <= text.size(); ++at) {
    const std::string_view line = text.substr(at, burial_bytes);
    if (at != next && line.back() != '\n') continue;
    if (const std::optional<JobId> job = job_of_line(line, seal))
      jobs.insert(last_noted = *job);
    else if (const std::optional<JobId> pardoned = job_of_line(line, pardon_seal(seal)))
      jobs.erase(*pardoned);
    else if (const std::optional<std::uint64_t> value = job_of_line(line, affirmation_seal(last_noted, seal)))
      ended[last_noted] = std::max(ended[last_noted], *value);
    next = at + burial_bytes;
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
  deed.legs_stored = std::max(deed.legs_stored, part.legs_stored);
  if (part.record.empty() || !part.stamp.replaces(deed.stamp)) return;
  deed.record = std::move(part.record);
  deed.stamp = part.stamp;
}

DeedFile deed_file_in(ByteView rest, JobId job, std::optional<ClusterId> cluster) {
  DeedFile contents{.cluster = cluster};
  const ByteView mark = std::as_bytes(std::span(std::string_view("TWST")));  // of stored::encode
  while (!(rest = {std::ranges::search(rest, mark).begin(), rest.end()}).empty()) {
    const std::size_t bytes = size_of_page(rest);
    auto page = stored::decode<Page>(rest.first(bytes));
    rest = rest.subspan(page ? bytes : 1);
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
  if (deed.legs_stored > filed.legs_stored) {
    filed.legs_stored = deed.legs_stored;
    add_page(pages, {cluster, job, {.legs_stored = deed.legs_stored}});
  }
  return pages;
}

}  // namespace tidewright::store
