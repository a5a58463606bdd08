#include "base/schema.hpp"

#include <fmt/format.h>
#include <zstd.h>

namespace tidewright::schema::detail {

void demand(bool holds) {
  if (!holds) throw std::runtime_error("it is damaged");
}

void skip_unknown(pbf_reader& in) {
  if (in.tag() >= first_skippable) return in.skip();
  throw std::runtime_error(
      fmt::format("it uses a feature of a later Tidewright than {} (field {}): use that version",
                  TIDEWRIGHT_VERSION, in.tag()));
}

std::string_view take_bytes(pbf_reader& in) {
  demand(in.wire_type() == pbf_wire_type::length_delimited);
  const protozero::data_view view = in.get_view();
  return {view.data(), view.size()};
}

std::string compress(std::string_view plain, bool hastily) {
  std::string packed(ZSTD_compressBound(plain.size()), 0);
  const std::size_t size = ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(),
                                         hastily ? -3 : ZSTD_CLEVEL_DEFAULT);
  TW_CHECK(!ZSTD_isError(size));
  packed.resize(size);
  return packed;
}

std::string decompress(std::string_view packed) {
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());  // errors are huge
  demand(size <= GiB);
  std::string plain(size, 0);
  demand(ZSTD_decompress(plain.data(), size, packed.data(), packed.size()) == size);
  return plain;
}

}  // namespace tidewright::schema::detail
