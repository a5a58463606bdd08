#include "dataset/zarr_labels.hpp"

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

struct Strings {
  zarr::Metadata metadata;
  bool have_lengths = false;  // or else they are padded to one
};

// Its chunks are named and compressed as those of bytes would be.
std::optional<Strings> read_as_bytes(const std::string& name, const std::string& document,
                                     bool is_version_3) {
  try {
    Json json = zarr::parse_json(document);
    Json& codecs = json[is_version_3 ? "codecs" : "filters"];
    const char* key = is_version_3 ? "name" : "id";
    const bool have_lengths = !codecs.empty() && codecs.at(0).value(key, "").starts_with("vlen-");
    if (have_lengths) codecs.erase(0);
    if (have_lengths && is_version_3) codecs.insert(codecs.begin(), "bytes");
    json.update({{"data_type", "uint8"}, {"dtype", "|u1"}, {"fill_value", 0}});
    const Json attributes{{"_ARRAY_DIMENSIONS", std::vector(json.at("shape").size(), name)}};
    return Strings{
        is_version_3 ? zarr::read_version_3(name, json) : zarr::read_version_2(name, json, attributes),
        have_lengths};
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

// Without their zeros, plain letters are the same in every encoding.
std::vector<std::string> cut_evenly(ByteView bytes, std::size_t count) {
  std::vector<std::string> labels;
  const std::size_t each = bytes.size() / count;
  for (std::size_t i = 0; i < count; ++i) {
    std::string label(reinterpret_cast<const char*>(bytes.data()) + i * each, each);
    std::erase(label, '\0');
    labels.push_back(Attribute::of(label).text);
  }
  return labels;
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
  const auto& [stored, storage] = strings->metadata;
  const Shape shape = stored.shape();
  if (!stored.refusal.empty() || storage.sharded || shape != array.shape() || shape.size() > 2 ||
      (shape.size() == 2 && (strings->have_lengths || stored.piece[1] < shape[1])) ||
      stored.piece[0] > chunk_labels_max)
    return {};

  std::vector<std::string> labels;
  std::size_t bytes_left = labels_bytes_max;
  for (Shape place(shape.size()); labels.size() < shape[0]; ++place[0]) {
    const std::string path = folder + storage.key_of(place);
    const Result<std::string> chunk = read_whole(means.objects, path);
    TW_TRY(chunk);
    if (chunk->empty()) return {};
    Scratch room;
    const Result<ByteView> bytes = decode_up_to(storage.codecs, std::as_bytes(std::span(*chunk)),
                                                labels_bytes_max, 1, means.pages, room);
    if (!bytes) return damaged(path, "it " + bytes.error().message);
    if (bytes->size() > bytes_left) return {};
    bytes_left -= bytes->size();
    const std::vector<std::string> some =
        (strings->have_lengths ? cut_by_lengths : cut_evenly)(*bytes, stored.piece[0]);
    if (some.size() < stored.piece[0]) return damaged(path, "it is too short");
    labels.insert(labels.end(), some.begin(), some.end());
  }
  labels.resize(shape[0]);
  return labels;
}

}  // namespace tidewright::dataset
