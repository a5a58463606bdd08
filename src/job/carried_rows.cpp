#include "job/carried_rows.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <filesystem>

#include "job/packed_seeds.hpp"

namespace tidewright::job {
namespace {

namespace fs = std::filesystem;

auto no_room(const std::string& why) {
  return failure(fmt::format(
      "its particles are kept in a temporary file, but {}; set TMPDIR to a folder with room", why));
}

}  // namespace

Result<> CarriedRows::check_room(std::uint64_t rows) const {
  const std::uint64_t bytes = rows * packed_seed_bytes(columns_.size());
  std::error_code error;
  const fs::path folder = fs::temp_directory_path(error);
  const fs::space_info space = fs::space(folder, error);
  if (bytes <= memory_bytes_ || error || bytes <= space.available) return {};
  return no_room(
      fmt::format("that takes {} MiB, and {} has {}", bytes / MiB, folder.string(), space.available / MiB));
}

Result<> CarriedRows::append(std::span<const Seed> seeds) {
  for (const Seed& seed : seeds) {
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      Column& column = columns_[index];
      const double value = seed.values[index];
      if (!column.flaw && !Seed::flaw_of(value).empty()) column.flaw = value;
      if (!std::isfinite(value) || std::abs(value) <= column.greatest) continue;
      column.greatest = std::abs(value);
      column.greatest_row = size_;
    }
    ++size_;
  }
  tidewright::append(latest_, pack_seeds(seeds));
  if (latest_.size() <= memory_bytes_) return {};

  if (!file_) {
    std::string path = fs::temp_directory_path() / "tidewright-XXXXXX";
    if (const int made = ::mkostemp(path.data(), O_CLOEXEC); made >= 0) {
      ::unlink(path.c_str());
      file_.reset(::fdopen(made, "w+"));
    }
  }
  if (!file_ || std::fwrite(latest_.data(), latest_.size(), 1, file_.get()) != 1 ||
      std::fflush(file_.get()) != 0)
    return no_room("it cannot be written: " + std::generic_category().message(errno));
  filed_bytes_ += latest_.size();
  latest_.clear();
  return {};
}

std::vector<Seed> CarriedRows::read(std::uint64_t first, std::size_t count) const {
  TW_CHECK(first + count <= size_);
  const std::size_t width = packed_seed_bytes(columns_.size());
  Bytes bytes(count * width);
  std::uint64_t offset = first * width;
  std::span<std::byte> rest = bytes;
  while (!rest.empty() && offset < filed_bytes_) {
    const ssize_t got = ::pread(::fileno(file_.get()), rest.data(), rest.size(), off_t(offset));
    if (got < 0 && errno == EINTR) continue;
    if (got <= 0)
      throw std::system_error(got < 0 ? errno : EIO, std::generic_category(), "cannot read a file in TMPDIR");
    offset += got;
    rest = rest.subspan(got);
  }
  if (!rest.empty()) std::memcpy(rest.data(), &latest_[offset - filed_bytes_], rest.size());

  std::vector<Seed> seeds;
  seeds.reserve(count);
  unpack_seeds(bytes, columns_.size(), seeds);
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    if (!columns_[index].flaw) continue;
    for (Seed& seed : seeds) seed.values[index] = *columns_[index].flaw;
  }
  return seeds;
}

std::optional<std::uint64_t> CarriedRows::row_of_greatest(std::size_t value) const {
  return columns_[value].flaw ? std::nullopt : columns_[value].greatest_row;
}

}  // namespace tidewright::job
