#include "dataset/inspection.hpp"

#include "dataset/grib/likeness.hpp"
#include "dataset/parallel.hpp"
#include "dataset/pins.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t noted_files_min = 32;  // fewer take one round trip anyway
constexpr std::size_t stores_at_once = 32, notebooks_at_once = 8;

// A wind that gets checksums is promised to be noticed even if it changes under the same ETag.
bool may_trust_lists(const Request& request, std::span<const Match> matches) {
  std::uint64_t bytes = 0;
  for (const Match& match : matches)
    for (const auto& [path, listed] : match.listed) bytes += listed.bytes;
  return !request.pins_bytes && bytes > small_wind_bytes_max;
}

}  // namespace

std::size_t openers_wanted(platform::Objects& objects, const Request& request, const std::string& path) {
  const std::size_t wanted = objects.callers_wanted(path);
  return request.format == field::Format::zarr ? std::min(wanted, stores_at_once) : wanted;
}

Inspection::Inspection(platform::Objects& objects, std::span<const Match> matches, Question question)
    : objects_(objects),
      question_(std::move(question)),
      trusts_lists_(may_trust_lists(question_.request, matches)),
      likeness_(grib::Likeness::for_job(objects, question_.request, question_.names, question_.files)) {
  const Request& request = question_.request;
  // A note must follow from the file's bytes alone. What a GRIB file holds also depends on ecCodes's tables.
  const std::optional<Fingerprint> asked =
      request.format != field::Format::netcdf || question_.files < noted_files_min
          ? std::nullopt
          : Notebook::fingerprint_of_question(request, question_.names, question_.dated);
  for (const Match& match : matches) {
    Notebook* const notebook =
        asked && !match.pattern.empty() ? &notebooks_.emplace_back(*asked, match.pattern) : nullptr;
    for (const Paths& paths : match.files) files_.push_back({paths, match, notebook});
  }
  ahead_.emplace(
      files_.size(),
      Ahead<Look>::Work{[this](std::size_t i) { return look(files_[i]); },
                        [](const Look& look) { return sizeof look + (look.note ? look.note->bytes : 0); },
                        [this](std::size_t i) {
                          return openers_wanted(objects_, question_.request, files_[i].paths.front());
                        }});
}

// What was learnt holds even if the job is refused.
Inspection::~Inspection() {
  ahead_.reset();
  if (!has_learnt_) return;
  try {
    in_parallel(notebooks_.size(), notebooks_at_once, [&](std::size_t n) { notebooks_[n].keep(); });
    Notebook::forget_oldest();
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it would only have saved time
  }
}

Result<const Contents*> Inspection::next() {
  const File& file = files_.at(given_++);
  Look look = ahead_->next();
  TW_TRY(look.note);
  if (file.notebook && !look.is_recalled && (look.listed_mark != 0 || look.testimony)) {
    file.notebook->add(*look.note, look.listed_mark, std::move(look.testimony));
    has_learnt_ = true;
  }
  return &reader_.contents_of(std::move(*look.note));
}

Result<Note> Inspection::look_through(platform::Objects& objects, const File& file) {
  const auto look_by = [&](grib::Likeness* likeness) {
    return look_into(objects, file.paths, question_.names, question_.request, question_.files, heads_,
                     question_.dated, likeness);
  };
  grib::Likeness* const likeness = file.paths.size() == 1 ? likeness_.get() : nullptr;
  Result<Contents> contents = look_by(likeness);
  // No file is refused on a presumption.
  if (!contents && likeness && contents.error().kind != Error::Kind::unavailable) contents = look_by(nullptr);
  TW_TRY(contents);
  return writer_.note_of(std::move(*contents));
}

// Sizes, times and a web server's ETags may stay the same when a file changes, so they prove nothing. An
// entry serves only if a bucket lists the same hash for the file, or if the bytes that it rests on are read
// again.
Inspection::Look Inspection::look(const File& file) {
  if (file.paths.size() > 1 || question_.request.format == field::Format::zarr)
    return {look_through(objects_, file)};
  const std::string& path = file.paths.front();
  const Notebook::Entry* const entry = file.notebook ? file.notebook->find(path) : nullptr;
  const auto place = file.match.listed.find(path);
  const platform::Listed* const listed = place == file.match.listed.end() ? nullptr : &place->second;
  if (trusts_lists_ && entry && listed && entry->file_bytes == listed->bytes &&
      entry->listed_mark == listed->mark)
    return {file.notebook->note_of(*entry, {path, listed->bytes, listed->stamp}), true};

  const bool has_head = entry && !entry->testimony.ranges.empty() && entry->testimony.ranges[0].first == 0;
  Witness witness(objects_, path,
                  has_head ? entry->testimony.ranges[0].second : Buffered::first_request_bytes(heads_));
  const platform::Object* const object = witness.object();
  const std::uint64_t mark =
      object && listed && object->bytes == listed->bytes && object->stamp == listed->stamp ? listed->mark : 0;
  if (entry && object && object->bytes == entry->file_bytes && witness.confirms(entry->testimony))
    return {file.notebook->note_of(*entry, *object), mark == entry->listed_mark, mark, entry->testimony};
  Result<Note> note = look_through(witness, file);
  if (!file.notebook || !witness.is_sound()) return {std::move(note)};
  return {std::move(note), false, mark, witness.testimony()};
}

}  // namespace tidewright::dataset
