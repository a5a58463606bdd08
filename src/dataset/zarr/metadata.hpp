// The JSON documents of a Zarr array, in either version, as an Array and the way that it is stored.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "dataset/pieces/codecs.hpp"

namespace tidewright::dataset::zarr {

using Json = nlohmann::json;

// Shapes are in the order of Array::dimensions, which is the order within a chunk.
struct Storage {
  std::vector<std::size_t> order;  // for each dimension, its place in the metadata and in keys
  std::endian byte_order = std::endian::little;
  Codecs codecs;
  std::optional<double> fill;  // of a chunk that was never written
  Shape object_chunks;  // how many chunks an object holds: 1 along each dimension, unless it is a shard
  bool sharded = false, index_at_start = false;
  Codecs index_codecs;
  std::string key_prefix;
  char key_separator = '.';

  // The name of the object at that place, within the array's folder.
  std::string key_of(const Shape& place) const;
  Shape in_metadata_order(const Shape& shape) const;
};

struct Metadata {
  Array array;
  Storage storage;
  std::string unknown;  // why the header does not tell what the array is, and the remedy
};

// These throw a std::exception that says what is wrong. What is sound but unknown becomes Array::refusal.
Json parse_json(std::string_view text);
Metadata read_version_2(const std::string& name, const Json& array, const Json& attributes);
Metadata read_version_3(const std::string& name, const Json& array);

// Why an array or a group of version 3 may not be read, if it has a field that forbids that.
std::string unknown_extension(const Json& node);

}  // namespace tidewright::dataset::zarr
