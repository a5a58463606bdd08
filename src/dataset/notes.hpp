// A file's Contents in little room. The files of a series differ only in their times and members, so all
// else, the coordinates above all, is kept once as their shared form.
#pragma once

#include <array>
#include <memory>
#include <mutex>

#include "dataset/contents.hpp"

namespace tidewright::dataset {

using Fingerprint = std::array<std::uint64_t, 2>;
Fingerprint fingerprint_of(ByteView bytes);

struct Form {
  Fingerprint fingerprint{};
  Bytes bytes;
};

struct Note {
  field::File file;
  std::shared_ptr<const Form> form;
  Bytes own;              // its times and members
  std::size_t bytes = 0;  // that it alone holds
};

// Safe on any thread.
class NoteWriter {
 public:
  Note note_of(Contents contents);

 private:
  std::mutex mutex_;
  std::map<Fingerprint, std::shared_ptr<const Form>> forms_;
  std::size_t bytes_ = 0;
};

class NoteReader {
 public:
  // It holds until the next call.
  const Contents& contents_of(Note note);

 private:
  std::map<Fingerprint, Contents> forms_;
};

}  // namespace tidewright::dataset
