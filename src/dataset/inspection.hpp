// Looks into many files at once, and gives what they hold in order. A file costs one request if its header
// and coordinates lie at its start, and none if a bucket's list shows that an earlier job has seen the same
// bytes.
#pragma once

#include <deque>

#include "dataset/ahead.hpp"
#include "dataset/notebook.hpp"

namespace tidewright::dataset {

// Files that are opened at once, for anything but an Inspection.
std::size_t openers_wanted(platform::Objects& objects, const Request& request, const std::string& path);

class Inspection {
 public:
  // As in look_into(). All must outlive it.
  struct Question {
    const std::vector<std::string>& names;
    const Request& request;
    std::size_t files;
    std::set<std::string> dated = {};
  };

  // Of the files of the request's first patterns, which must outlive it too.
  Inspection(platform::Objects& objects, std::span<const Match> matches, Question question);
  ~Inspection();

  // Once for each file. The contents hold until the next call.
  Result<const Contents*> next();

 private:
  struct File {
    const Paths& paths;
    const Match& match;
    Notebook* notebook;  // may be null
  };
  struct Look {
    Result<Note> note;
    bool is_recalled = false;
    std::uint64_t listed_mark = 0;
    std::optional<Testimony> testimony;
  };

  Look look(const File& file);
  Result<Note> look_through(platform::Objects& objects, const File& file);

  platform::Objects& objects_;
  const Question question_;
  const bool trusts_lists_;
  const std::shared_ptr<grib::Likeness> likeness_;  // may be null
  std::deque<Notebook> notebooks_;
  std::vector<File> files_;
  std::size_t given_ = 0;
  bool has_learnt_ = false;
  HeadBytes heads_ = 0;
  NoteWriter writer_;
  NoteReader reader_;
  std::optional<Ahead<Look>> ahead_;
};

}  // namespace tidewright::dataset
