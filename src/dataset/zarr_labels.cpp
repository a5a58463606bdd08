#include "dataset/zarr_labels.hpp"

#include <boost/locale/encoding_utf.hpp>
#include <nlohmann/json.hpp>

#include "dataset/zarr/metadata.hpp"

namespace tidewright::dataset {
namespace {

using zarr::Json;

constexpr std::uint64_t chunk_labels_max = 1 << 20;

// Empty if it is not there, or too large.
Result<std::string> read_whole(platform::Objects& objects, const std::string& path) {
  const auto object = objects.stat(path);
  TW_TRY(object);
  std::string text(*object && (*object)->bytes <= labels_bytes_max ? (*object)->bytes : 0, '\0');
  if (!text.empty()) TW_TRY(objects.read(**object, 0, std::as_writable_bytes(std::span(text))));
  return text;
}

// Of strings that are padded to one length.
struct Padded {
  std::uint64_t bytes = 0;  // of each, if the metadata says
  bool is_utf32 = false, is_big_endian = false;
};

Padded padding_of(const Json& json, bool is_version_3) {
  const Json& type = json.at(is_version_3 ? "data_type" : "dtype");
  if (type.is_object())
    return {type.value("configuration", Json::object()).value("length_bytes", std::uint32_t{0}),
            type.value("name", "") == "fixed_length_utf32",
            json.at("codecs").dump().find(R"("endian":"big")") != std::string::npos};
  const std::string name = type;
  if (is_version_3 || name.size() < 3) return {};
  const bool is_utf32 = name[1] == 'U';
  return {std::stoull(name.substr(2, 9)) * (is_utf32 ? 4 : 1), is_utf32, name[0] == '>'};
}

struct Strings {
  zarr::Metadata metadata;
  bool have_lengths = false;  // or else they are padded to one
  Padded padded;
};

// Its chunks are named and compressed as those of bytes would be.
std::optional<Strings> read_as_bytes(const std::string& name, const std::string& document,
                                     bool is_version_3) {
  try {
    Json json = zarr::parse_json(document);
    Json& outer = json[is_version_3 ? "codecs" : "filters"];
    const bool is_sharded = !outer.empty() && outer.at(0).value("name", "") == "sharding_indexed";
    Json& codecs = is_sharded ? outer.at(0).at("configuration").at("codecs") : outer;
    const char* key = is_version_3 ? "name" : "id";
    const bool have_lengths = !codecs.empty() && codecs.at(0).value(key, "").starts_with("vlen-");
    if (have_lengths) codecs.erase(0);
    if (have_lengths && is_version_3) codecs.insert(codecs.begin(), "bytes");
    const Padded padded = padding_of(json, is_version_3);
    json[is_version_3 ? "data_type" : "dtype"] = is_version_3 ? "uint8" : "|u1";
    json["fill_value"] = 0;
    const Json attributes{{"_ARRAY_DIMENSIONS", std::vector(json.at("shape").size(), name)}};
    return Strings{
        is_version_3 ? zarr::read_version_3(name, json) : zarr::read_version_2(name, json, attributes),
        have_lengths, padded};
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

// A count, and then each string after its length. It stops where that makes no sense.
std::vector<std::string> cut_by_lengths(ByteView bytes, std::size_t count) {
  constexpr std::size_t word = sizeof(std::uint32_t);
  std::vector<std::string> labels;
  for (std::size_t at = word; labels.size() < count && at + word <= bytes.size();) {
    const std::size_t length = load<std::uint32_t>(&bytes[at]);
    if (at += word; length > bytes.size() - at) break;
    labels.push_back(Attribute::of({reinterpret_cast<const char*>(bytes.data()) + at, length}).text);
    at += length;
  }
  return labels;
}

std::string as_utf8(ByteView utf32, bool is_big_endian) {
  std::u32string letters;
  for (std::size_t at = 0; at + sizeof(char32_t) <= utf32.size(); at += sizeof(char32_t)) {
    const auto letter = load<std::uint32_t>(&utf32[at]);
    letters += is_big_endian ? __builtin_bswap32(letter) : letter;
  }
  return boost::locale::conv::utf_to_utf<char>(letters);
}

std::vector<std::string> cut_evenly(ByteView bytes, std::size_t count, const Padded& padded) {
  std::vector<std::string> labels;
  const std::size_t each = bytes.size() / count;
  for (std::size_t i = 0; i < count; ++i) {
    std::string label(reinterpret_cast<const char*>(bytes.data()) + i * each, each);
    if (padded.is_utf32) label = as_utf8(bytes.subspan(i * each, each), padded.is_big_endian);
    std::erase(label, '\0');
    labels.push_back(Attribute::of(label).text);
  }
  return labels;
}

// One of a shard's chunks. Empty if it was never written.
Result<ByteView> chunk_in(ByteView shard, const zarr::Storage& storage, std::uint64_t place, Pages& pages) {
  constexpr std::size_t word = sizeof(std::uint64_t);
  const std::size_t index_bytes = 2 * word * storage.object_chunks[0],
                    stored_bytes = index_bytes + 4 * storage.index_codecs.size();
  if (stored_bytes > shard.size()) return failure("is too short for its index");
  Scratch room;
  const Result<ByteView> index = decode(
      storage.index_codecs, storage.index_at_start ? shard.first(stored_bytes) : shard.last(stored_bytes),
      index_bytes, word, pages, room);
  TW_TRY(index);
  const auto offset = load<std::uint64_t>(&(*index)[2 * word * place]),
             size = load<std::uint64_t>(&(*index)[2 * word * place + word]);
  if (offset == UINT64_MAX && size == UINT64_MAX) return ByteView();
  if (offset > shard.size() || size > shard.size() - offset) return failure("refers to bytes beyond its end");
  return shard.subspan(offset, size);
}

}  // namespace

Result<std::vector<std::string>> zarr_labels(Means means, const std::string& store, const Array& array) {
  const std::string folder = store.substr(0, store.find_last_not_of('/') + 1) + "/" + array.name + "/";
  Result<std::string> document = read_whole(means.objects, folder + "zarr.json");
  // A bucket may deny what it does not have.
  const bool is_version_3 = document && !document->empty();
  if (!is_version_3) {
    Result<std::string> older = read_whole(means.objects, folder + ".zarray");
    if (document || (older && !older->empty())) document = std::move(older);
  }
  TW_TRY(document);
  const std::optional<Strings> strings = read_as_bytes(array.name, *document, is_version_3);
  if (!strings) return {};
  const auto& [stored, storage, unknown] = strings->metadata;
  const Shape shape = stored.shape();
  if (!stored.refusal.empty() || shape != array.shape() || shape.size() > 2 ||
      (shape.size() == 2 &&
       (strings->have_lengths || stored.piece[1] < shape[1] || storage.object_chunks[1] > 1)) ||
      stored.piece[0] > chunk_labels_max || stored.piece[0] * strings->padded.bytes > labels_bytes_max)
    return {};

  std::vector<std::string> labels;
  std::size_t bytes_left = labels_bytes_max;
  Result<std::string> object;
  Shape place(shape.size());
  for (std::uint64_t number = 0; labels.size() < shape[0]; ++number) {
    place[0] = number / storage.object_chunks[0];
    const std::uint64_t within = number % storage.object_chunks[0];
    const std::string path = folder + storage.key_of(place);
    if (within == 0) object = read_whole(means.objects, path);
    TW_TRY(object);
    if (object->empty()) return {};
    const ByteView whole = std::as_bytes(std::span(*object));
    const Result<ByteView> chunk = storage.sharded ? chunk_in(whole, storage, within, means.pages) : whole;
    if (!chunk) return damaged(path, "it " + chunk.error().message);
    if (chunk->empty()) return {};
    Scratch room;
    const Result<ByteView> bytes =
        decode_up_to(storage.codecs, *chunk, labels_bytes_max, 1, means.pages, room);
    if (!bytes) return damaged(path, "it " + bytes.error().message);
    if (bytes->size() > bytes_left) return {};
    bytes_left -= bytes->size();
    const std::vector<std::string> some = strings->have_lengths
                                              ? cut_by_lengths(*bytes, stored.piece[0])
                                              : cut_evenly(*bytes, stored.piece[0], strings->padded);
    if (some.size() < stored.piece[0]) return damaged(path, "it is too short");
    labels.insert(labels.end(), some.begin(), some.end());
  }
  labels.resize(shape[0]);
  return labels;
}

}  // namespace tidewright::dataset
