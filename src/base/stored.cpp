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
