#include "dataset/notebook.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "dataset/flat.hpp"
#include "platform/real/user_cache.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::string_view prefix = "winds-";
constexpr std::size_t bytes_max = 16 * MiB, all_bytes_max = 256 * MiB;

struct Stored {
  std::vector<std::pair<Fingerprint, Notebook::Entry>> entries;
  std::vector<Form> forms;
};

Fingerprint fingerprint_of_text(const std::string& text) {
  return fingerprint_of(std::as_bytes(std::span(text)));
}

std::size_t bytes_of(const Notebook::Entry& entry) {
  return sizeof entry + entry.own.size() + std::span(entry.testimony.ranges).size_bytes();
}

std::optional<std::array<std::int64_t, 4>> marks_of(const char* path) {
  struct stat status {};
  if (::stat(path, &status) != 0) return std::nullopt;
  return {{static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
           status.st_ctim.tv_nsec}};
}

// Those that choose libraries, or the tables that these read.
std::set<std::string> settings_of_libraries() {
  std::set<std::string> settings;
  for (char** variable = environ; *variable != nullptr; ++variable)
    for (const char* start : {"LD_", "HDF5_", "PROJ_"})
      if (std::string_view(*variable).starts_with(start)) settings.insert(*variable);
  return settings;
}

}  // namespace

std::optional<Fingerprint> Notebook::fingerprint_of_question(const Request& request,
                                                             const std::vector<std::string>& names,
                                                             const std::set<std::string>& dated) {
  const auto program = marks_of("/proc/self/exe");
  if (!program) return std::nullopt;
  // The run's span matters only to the pins of a Zarr store, which is never noted.
  Request keys = request;
  keys.folder.clear(), keys.patterns.clear(), keys.more_patterns.clear();
  keys.start.reset(), keys.end.reset(), keys.runtime = 0, keys.stays_within_run = false;
  // The loader's cache is written anew whenever a library is installed.
  return fingerprint_of(
      flat::encode(*program, marks_of("/etc/ld.so.cache"), settings_of_libraries(), keys, names, dated));
}

Notebook::Notebook(Fingerprint question, const std::string& pattern) {
  const Fingerprint both = fingerprint_of(flat::encode(question, pattern));
  name_ = fmt::format("{}{:016x}{:016x}", prefix, both[0], both[1]);
}

void Notebook::load() {
  const std::optional<std::string> text = platform::recall_for_user(name_);
  if (!text) return;
  Stored stored;
  flat::decode(std::as_bytes(std::span(*text)), stored);
  for (auto& entry : stored.entries) earlier_.insert(std::move(entry));
  for (Form& form : stored.forms) {
    const Fingerprint fingerprint = form.fingerprint;
    earlier_forms_[fingerprint] = std::make_shared<const Form>(std::move(form));
  }
}

const Notebook::Entry* Notebook::find(const std::string& path) {
  std::call_once(loading_, [&] { load(); });
  const auto found = earlier_.find(fingerprint_of_text(path));
  return found == earlier_.end() ? nullptr : &found->second;
}

Note Notebook::note_of(const Entry& entry, platform::Object object) const {
  return {{std::move(object)}, earlier_forms_.at(entry.form), entry.own, bytes_of(entry)};
}

void Notebook::add(const Note& note, std::uint64_t listed_mark, std::optional<Testimony> testimony) {
  const std::string& path = note.file.object.path;
  if (added_bytes_ > bytes_max || (listed_mark == 0 && !testimony)) return;
  // A path may hold a secret, and a doubt that a form keeps for later may repeat the path.
  const auto has_path = [&](const Bytes& bytes) {
    return std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size()).find(path) !=
           std::string_view::npos;
  };
  const bool is_new_form = !added_forms_.contains(note.form->fingerprint);
  if (has_path(note.own) || (is_new_form && has_path(note.form->bytes))) return;
  if (is_new_form) {
    added_forms_[note.form->fingerprint] = note.form;
    added_bytes_ += note.form->bytes.size();
  }
  Entry entry{note.file.object.bytes, listed_mark, std::move(testimony).value_or(Testimony()),
              note.form->fingerprint, note.own};
  added_bytes_ += bytes_of(entry);
  added_[fingerprint_of_text(path)] = std::move(entry);
}

// The newest entries come first, so that the oldest go when it is full.
void Notebook::keep() const {
  if (added_.empty()) return;
  Stored stored;
  std::set<Fingerprint> forms;
  std::size_t bytes = 0;
  for (const auto& [entries, its_forms] : {std::tie(added_, added_forms_), {earlier_, earlier_forms_}}) {
    for (const auto& [path, entry] : entries) {
      if (bytes > bytes_max || (&entries == &earlier_ && added_.contains(path))) continue;
      stored.entries.emplace_back(path, entry);
      bytes += bytes_of(entry);
      if (!forms.insert(entry.form).second) continue;
      bytes += stored.forms.emplace_back(*its_forms.at(entry.form)).bytes.size();
    }
  }
  const Bytes encoded = flat::encode(stored);
  platform::keep_for_user(name_, {reinterpret_cast<const char*>(encoded.data()), encoded.size()});
}

void Notebook::forget_oldest() { platform::trim_for_user(prefix, all_bytes_max); }

}  // namespace tidewright::dataset
