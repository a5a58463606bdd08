// What earlier jobs of this user learnt of the NetCDF files of one pattern, kept in the user's cache. A
// notebook belongs to one build of the program, its libraries, and the job's keys. It holds no path, and no
// error. Whoever recalls an entry must show that its file is still the same: see inspection.cpp.
#pragma once

#include <set>

#include "dataset/witness.hpp"

namespace tidewright::dataset {

class Notebook {
 public:
  struct Entry {
    std::uint64_t file_bytes = 0;
    std::uint64_t listed_mark = 0;  // as in platform::Listed, or 0
    Testimony testimony;            // may be empty
    Fingerprint form{};
    Bytes own;  // as in a Note

    bool operator==(const Entry&) const = default;
  };

  // Of all that decides what look_into() finds in given bytes. Nothing, if the program cannot be told apart.
  static std::optional<Fingerprint> fingerprint_of_question(const Request& request,
                                                            const std::vector<std::string>& names,
                                                            const std::set<std::string>& dated);

  Notebook(Fingerprint question, const std::string& pattern);

  // These are safe on any thread, and give what was there at the start.
  const Entry* find(const std::string& path);
  Note note_of(const Entry& entry, platform::Object object) const;

  // These are for one thread, once find() has been called.
  void add(const Note& note, std::uint64_t listed_mark, std::optional<Testimony> testimony);
  void keep() const;
  static void forget_oldest();  // of all notebooks, if they take too much room

 private:
  void load();

  std::string name_;
  std::once_flag loading_;
  std::map<Fingerprint, Entry> earlier_, added_;  // by path
  std::map<Fingerprint, std::shared_ptr<const Form>> earlier_forms_, added_forms_;
  std::size_t added_bytes_ = 0;
};

}  // namespace tidewright::dataset
