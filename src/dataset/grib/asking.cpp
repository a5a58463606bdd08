#include "dataset/grib/asking.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <thread>
#include <utility>

#include "dataset/container.hpp"
#include "dataset/helper.hpp"
#include "dataset/recent.hpp"
#include "dataset/turns.hpp"

namespace tidewright::dataset::grib {
namespace {

constexpr std::size_t headers_at_once = 256;
constexpr std::size_t answers_bytes_max = 4 * MiB;

Result<Bytes> run_in_turn(helper::Task task, ByteView question, const std::string& path) {
  // A helper with ecCodes's tables takes some 30 MiB and never waits, so more of them than cores is a waste.
  // Threads may still read while the program exits.
  static Turns& turns = *new Turns(std::clamp(std::thread::hardware_concurrency(), 2u, 16u));
  const std::lock_guard turn(turns);
  return helper::run(task, question, path);
}

template <helper::Task task, class Answer>
Result<Answer> ask_once(const Bytes& question, const std::string& path) {
  static auto& answers = *new Recent<std::pair<std::uint64_t, std::uint64_t>, Bytes>(answers_bytes_max);
  const XXH128_hash_t hash = XXH3_128bits(question.data(), question.size());
  bool has_asked = false;
  const auto ask = [&] {
    has_asked = true;
    return run_in_turn(task, question, path).map([](Bytes bytes) {
      return std::make_shared<const Bytes>(std::move(bytes));
    });
  };
  auto bytes =
      answers.get({hash.low64, hash.high64}, ask, [](const Bytes& kept) { return kept.size() + 256; });
  if (!bytes && !has_asked) bytes = ask();  // that error names another file
  TW_TRY(bytes);
  if (std::optional<Answer> answer = wire::decode<Answer>(**bytes)) return std::move(*answer);
  return damaged(path, "it cannot be made out");
}

Result<> label_batch(std::vector<Field> batch, const std::string& path, const TakeLabelled& take) {
  if (batch.empty()) return {};
  // Each once, and sorted, so that files ask the same whatever the order and number of their messages.
  std::vector<Bytes> headers;
  for (const Field& field : batch) headers.push_back(field.header);
  std::ranges::sort(headers);
  headers.erase(std::unique(headers.begin(), headers.end()), headers.end());
  const auto labels = ask_once<label_fields, std::vector<Label>>(wire::encode(headers), path);
  TW_TRY(labels);
  if (labels->size() != headers.size()) return damaged(path, "its messages cannot be made out");
  for (Field& field : batch) {
    Label label = (*labels)[std::ranges::lower_bound(headers, field.header) - headers.begin()];
    label.step += field.step;
    if (label.dated == Label::Dated::when_valid) label.step = 0;
    if (label.dated == Label::Dated::by_local_time ||
        (label.dated == Label::Dated::otherwise && label.step != 0))
      label.step = NAN;
    if (field.member && label.member == Field::any_member) label.member = field.member;
    TW_TRY(take(std::move(field), label));
  }
  return {};
}

// `scan` is given a function that takes each field. Returns what it does.
auto label_in_batches(const auto& scan, const std::string& path, const TakeLabelled& take)
    -> decltype(scan(nullptr)) {
  std::vector<Field> batch;
  auto scanned = scan([&](Field field) {
    batch.push_back(std::move(field));
    return batch.size() < headers_at_once ? Result<>() : label_batch(std::exchange(batch, {}), path, take);
  });
  TW_TRY(scanned);
  TW_TRY(label_batch(std::move(batch), path, take));
  return scanned;
}

}  // namespace

Result<> label_all(platform::Objects& objects, const platform::Object& file, const TakeLabelled& take,
                   const Hints& hints) {
  return label_in_batches([&](const auto& each) { return scan(objects, file, each, hints); }, file.path,
                          take);
}

Result<std::uint64_t> label_message(platform::Objects& objects, const platform::Object& file,
                                    std::uint64_t offset, const TakeLabelled& take) {
  return label_in_batches([&](const auto& each) { return scan_message(objects, file, offset, each); },
                          file.path, take);
}

bool is_among(std::span<const std::string> variables, const std::string& short_name) {
  return !short_name.empty() && std::ranges::any_of(variables, [&](std::string_view name) {
    return name.substr(0, name.find('@')) == short_name;
  });
}

bool is_of(const Label& label, std::span<const std::string> variables) {
  return is_among(variables, label.name) || is_among(variables, label.name_at_other_heights);
}

Result<std::vector<double>> gaussian_latitudes(std::uint64_t half, const std::string& path) {
  return ask_once<list_gaussian_latitudes, std::vector<double>>(wire::encode(half), path);
}

Result<Grid> grid_of(const Field& field, const std::string& path) {
  return ask_once<read_grid, Grid>(wire::encode(field.header), path);
}

Result<Bytes> values_by_eccodes(ByteView message, const std::string& path) {
  return run_in_turn(decode_field, message, path);
}

}  // namespace tidewright::dataset::grib
