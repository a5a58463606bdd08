#include <gtest/gtest.h>

#include <random>

#include "dataset/grib/scan.hpp"
#include "unit/dataset/memory_store.hpp"

namespace tidewright::dataset::grib {
namespace {

// The sections of a message of GRIB 2, with nothing in them but a date and this data.
std::string message_with(const std::string& data) {
  const auto number = [](std::uint64_t value, int bytes) {
    std::string text;
    while (bytes-- > 0) text += static_cast<char>(value >> 8 * bytes);
    return text;
  };
  std::string sections;
  const std::string date = number(0, 7) + number(0x07e4'01'01'00'00'00, 7) + number(0, 2);
  for (const auto& [section, body] :
       std::map<char, std::string>{{1, date}, {3, "g"}, {4, "p"}, {5, "r"}, {6, "\xff"}, {7, data}})
    sections += number(body.size() + 5, 4) + section + body;
  return "GRIB" + number(2, 4) + number(sections.size() + 20, 8) + sections + "7777";
}

Result<std::vector<std::uint64_t>> offsets_in(const std::string& path, const std::string& file) {
  MemoryStore store;
  const ByteView bytes = std::as_bytes(std::span(file));
  std::vector<std::uint64_t> offsets;
  TW_TRY(scan(store, store.put(path, {bytes.begin(), bytes.end()}), [&](const Field& field) {
    offsets.push_back(field.ranges[0].offset);
    return Result<>();
  }));
  return offsets;
}

TEST(GribScan, ARemoteFileInPartsGivesEachMessageOnceEvenIfDataLooksLikeMessages) {
  std::mt19937 random(1);
  for (int round = 0; round < 10; ++round) {
    std::string file;
    std::vector<std::uint64_t> offsets;
    for (int m = 0; m < 100; ++m) {
      offsets.push_back(file.size());
      file += message_with(std::string(random() % 90'000, 'x') +
                           (random() % 2 == 0 ? message_with("decoy") : ""));
      file.append(random() % 3, '\0');
    }
    EXPECT_EQ(offsets_in("/a", file), offsets);
    EXPECT_EQ(offsets_in("s3://b/a", file), offsets);
    file[offsets[1 + random() % 99]] = 'g';
    EXPECT_FALSE(offsets_in("s3://b/a", file));
  }
}

}  // namespace
}  // namespace tidewright::dataset::grib
