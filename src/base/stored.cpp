#include "base/stored.hpp"

#include <fmt/format.h>

#include "base/seal.hpp"

namespace tidewright::stored {
namespace {

struct Header {
  std::array<char, 4> mark{'T', 'W', 'S', 'T'};
  std::uint32_t version = format;
};

}  // namespace

Result<> check_format(std::int64_t found, const std::string& path) {
  if (found >= 1 && found <= format) return {};
  return bad_input(fmt::format(
      "{} was written by {}, and Tidewright {} cannot read it. It has not been changed: "
      "export its results with the version that wrote it, and give this one a new cluster in new folders",
      path, found < 1 ? "Tidewright 0.3.0 or earlier" : "a later version", TIDEWRIGHT_VERSION));
}

Bytes wrap(ByteView fields) {
  Bytes bytes(sizeof(Header) + fields.size());
  std::ranges::copy(fields, std::ranges::copy(bytes_of(Header{}), bytes.begin()).out);
  return sealed(std::move(bytes));
}

Result<ByteView> unwrap(ByteView bytes) {
  if (bytes.size() < sizeof(Header) || load<Header>(bytes.data()).mark != Header{}.mark) {
    return failure("it is damaged, or from before Tidewright 0.4.0");
  }
  const auto intact = unsealed(bytes);
  if (!intact || intact->size() < sizeof(Header)) return failure("it is damaged");
  if (const auto version = load<Header>(bytes.data()).version; version > format) {
    return failure(fmt::format("a later Tidewright than {} wrote it (format {}): use that version",
                               TIDEWRIGHT_VERSION, version));
  }
  return intact->subspan(sizeof(Header));
}

}  // namespace tidewright::stored
