// Which arrays a Zarr store has: by their own documents, its consolidated metadata, a listing, or asking.
#pragma once

#include <set>

#include "dataset/container.hpp"
#include "dataset/zarr/metadata.hpp"

namespace tidewright::dataset::zarr {

struct Catalog {
  struct Entry {
    Storage storage;
    std::uint64_t metadata_hash = 0;  // 0 if the array is known only from the consolidated copy
  };

  std::vector<Array> arrays;
  std::vector<Entry> entries;  // one for each array
  std::map<std::string, Attribute> attributes;
  std::set<std::string> without_attributes;       // arrays of version 2 whose .zattrs names no dimensions
  bool is_listed = true, is_list_checked = true;  // as a Container's
};

Result<Catalog> read_catalog(platform::Objects& objects, const field::File& file, const Purpose& purpose);

}  // namespace tidewright::dataset::zarr
