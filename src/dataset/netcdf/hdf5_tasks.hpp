// What a helper process is asked about an HDF5 file, and what it answers.
#pragma once

#include "dataset/array.hpp"
#include "dataset/pieces/codecs.hpp"

namespace tidewright::dataset::netcdf {

struct Chunk {
  std::uint64_t offset = 0, bytes = 0;  // no bytes if it was never written
  std::uint32_t filters_skipped = 0;    // a bit for each

  void serialize(auto& archive) { archive(offset, bytes, filters_skipped); }
};

// An index is made a page at a time, since a variable may have millions of chunks.
constexpr std::uint64_t page_chunks = 2048;
using Page = std::vector<Chunk>;

struct Storage {
  bool big_endian = false;
  Codecs codecs;
  bool needs_library = false;  // for a filter that is not a Codec, or for data that lies in the header
  double fill = 0;
  Page first_page;  // if it is likely to be wanted

  void serialize(auto& archive) { archive(big_endian, codecs, needs_library, fill, first_page); }
};

// Asked for as a variable, it comes back as one that has the file's own attributes.
constexpr std::string_view root_group = "/";

struct Question {
  std::uint64_t file_bytes = 0;
  std::vector<std::string> variables;
  bool with_others = false;
  std::uint64_t number = 0;  // of a page or a chunk

  void serialize(auto& archive) { archive(file_bytes, variables, with_others, number); }
};

using Variables = std::vector<std::pair<Array, Storage>>;

// Each is a helper::Task, and takes a Question.
Bytes list_variables(ByteView question);  // answers Variables
Bytes index_page(ByteView question);      // answers a Page
Bytes decode_chunk(ByteView question);    // answers its values, bare
Bytes read_labels(ByteView question);     // answers as Container::labels() does

}  // namespace tidewright::dataset::netcdf
