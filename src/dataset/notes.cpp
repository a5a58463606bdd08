#include "dataset/notes.hpp"

#include <xxhash.h>

#include "dataset/flat.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t shared_bytes_max = 32 * MiB, decoded_forms_max = 16;

template <class Visit>
void for_all_but_the_file(Contents& contents, const Visit& visit) {
  flat::for_each_member(contents, [&]<class Part>(Part& part) -> void {
    if constexpr (!std::same_as<Part, field::File>) visit(part);
  });
}

}  // namespace

Fingerprint fingerprint_of(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

Note NoteWriter::note_of(Contents contents) {
  Note note{std::move(contents.file)};
  wire::Writer own(note.own);
  for (std::optional<Contents::Variable>& variable : contents.variables) {
    if (!variable) continue;
    variable->survey.path.clear();
    flat::put(own, std::exchange(variable->survey.times, {}));
    flat::put(own, std::exchange(variable->survey.members, {}));
  }
  note.bytes = note.own.size() + sizeof note;
  for (const auto& [name, pin] : note.file.pins) note.bytes += pin.size();

  thread_local Bytes bytes;  // since growing a new one each time costs more than filling it
  bytes.clear();
  wire::Writer shared(bytes);
  for_all_but_the_file(contents, [&](const auto& part) -> void { flat::put(shared, part); });
  const Fingerprint fingerprint = fingerprint_of(bytes);
  const std::lock_guard lock(mutex_);
  if (const auto known = forms_.find(fingerprint); known != forms_.end()) {
    note.form = known->second;
    return note;
  }
  note.form = std::make_shared<const Form>(Form{fingerprint, bytes});
  if (bytes_ + bytes.size() > shared_bytes_max)
    note.bytes += bytes.size();
  else
    forms_[fingerprint] = note.form, bytes_ += bytes.size();
  return note;
}

const Contents& NoteReader::contents_of(Note note) {
  if (forms_.size() == decoded_forms_max && !forms_.contains(note.form->fingerprint)) forms_.clear();
  const auto [place, is_new] = forms_.try_emplace(note.form->fingerprint);
  Contents& contents = place->second;
  if (wire::Reader shared(note.form->bytes); is_new)
    for_all_but_the_file(contents, [&](auto& part) -> void { flat::take(shared, part); });
  contents.file = std::move(note.file);
  wire::Reader own(note.own);
  for (std::optional<Contents::Variable>& variable : contents.variables) {
    if (!variable) continue;
    variable->survey.path = contents.file.object.path;
    flat::take(own, variable->survey.times);
    flat::take(own, variable->survey.members);
  }
  return contents;
}

}  // namespace tidewright::dataset
