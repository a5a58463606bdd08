#include "deploy/etcd/salvage.hpp"

#include <fstream>
#include <protozero/pbf_reader.hpp>

#include "platform/registry.hpp"

namespace tidewright::deploy {
namespace {

using platform::EtcdEntry;

// From etcd's mvcc package. In the file an entry is its revision, big-endian, an underscore and its place in
// the transaction; and then a protocol buffer of its key, three numbers and its value.
constexpr std::size_t head_bytes = 17;
constexpr std::size_t entry_bytes_max = 2 * platform::Registry::transaction_bytes_max, stride_bytes = 4 * MiB;

std::optional<EtcdEntry> entry_at(std::string_view bytes, std::uint64_t revision) {
  using enum protozero::pbf_wire_type;
  try {
    protozero::pbf_reader fields(bytes.data(), bytes.size());
    if (!fields.next() || fields.tag_and_type() != protozero::tag_and_type(1, length_delimited)) return {};
    EtcdEntry entry{.key = fields.get_bytes(), .revision = revision};
    while (fields.next() && fields.wire_type() == varint) fields.skip();
    if (fields.tag_and_type() != protozero::tag_and_type(5, length_delimited)) return {};
    const protozero::data_view value = fields.get_view();
    append(entry.stored, std::as_bytes(std::span(value.data(), value.size())));
    return entry.value() ? std::optional(entry) : std::nullopt;
  } catch (const protozero::exception&) {
    return {};
  }
}

}  // namespace

std::vector<EtcdEntry> salvage_entries(const std::filesystem::path& etcd_data, std::uint64_t revision) {
  std::string mark;
  for (int shift = 56; shift >= 0; shift -= 8) mark += char(revision >> shift);
  mark += '_';
  std::vector<EtcdEntry> found;
  std::ifstream file(etcd_data / "member/snap/db", std::ios::binary);
  std::string buffer(stride_bytes + entry_bytes_max, '\0');
  for (std::streamoff from = 0; file.seekg(from); from += stride_bytes) {
    const std::string_view piece(buffer.data(), file.read(buffer.data(), std::ssize(buffer)).gcount());
    if (piece.empty()) break;
    file.clear();
    for (std::size_t at = piece.find(mark); at < stride_bytes; at = piece.find(mark, at + 1)) {
      auto entry = entry_at(piece.substr(std::min(at + head_bytes, piece.size())), revision);
      if (entry && std::ranges::count(found, entry->key, &EtcdEntry::key) == 0)
        found.push_back(std::move(*entry));
    }
  }
  return found;
}

}  // namespace tidewright::deploy
