#include "export/bucket_store.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "export/exported_store.hpp"

namespace tidewright::exports {
namespace {

using platform::Buckets;
using platform::transfer_each;
using Listing = std::map<std::string, platform::Object>;  // by names relative to the store

constexpr const char* claim = ".incomplete";
constexpr int looks_max = 5;
constexpr std::size_t requests_at_once = 32, objects_of_a_batch = 256, plain_chunks_at_once = 4;

Result<Listing> listing_of(const std::string& url) {
  auto objects = Buckets::get().objects_under(url + "/");
  TW_TRY(objects);
  Listing listing;
  for (const platform::Object& object : *objects) listing[object.path.substr(url.size() + 1)] = object;
  return listing;
}

std::string text_of(const Bytes& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

SharedView bytes_of_text(const std::string& text) {
  const ByteView bytes = std::as_bytes(std::span(text));
  return SharedView(Bytes(bytes.begin(), bytes.end()));
}

// Whether an export claimed the store, and has not yet opened it.
Result<bool> is_left_over(const std::string& url, const Listing& listing) {
  if (!listing.contains(claim)) return false;
  for (const char* opener : {".zmetadata", ".zgroup"}) {
    const Result<Bytes> start = Buckets::get().read(fmt::format("{}/{}", url, opener), 0, 1);
    TW_TRY(start);
    if (text_of(*start) != "{") return true;
  }
  return false;
}

Result<bool> is_unchanged_export(const std::string& url, const Listing& listing) {
  // A command asks several times, and the answer takes a request for each chunk.
  thread_local std::optional<std::size_t> last_unchanged;
  FoundStore store{.read_start =
                       [&](const std::string& name, std::size_t bytes) {
                         return Buckets::get().read(fmt::format("{}/{}", url, name), 0, bytes).map(text_of);
                       },
                   .predates_metadata = [](const std::string&) { return false; },
                   .reads_at_once = requests_at_once};
  std::size_t hash = 0;
  bool has_stamps = true;
  for (const auto& [name, object] : listing) {
    if (name == claim) continue;
    store.sizes[name] = object.bytes;
    hash =
        std::hash<std::string>()(fmt::format("{} {} {} {}", hash, object.path, object.bytes, object.stamp));
    has_stamps &= object.stamp != 0;
  }
  if (has_stamps && last_unchanged == hash) return true;
  Result<bool> is_unchanged = is_as_exported(store);
  if (is_unchanged.value_or(false)) last_unchanged = hash;
  return is_unchanged;
}

Result<> check_listing(const std::string& url, const Listing& listing, bool overwrite) {
  if (listing.empty()) return {};
  const Result<bool> is_unfinished = is_left_over(url, listing);
  TW_TRY(is_unfinished);
  const auto may_be_ours = [](const auto& entry) {
    const std::string& name = entry.first;
    return name == claim || is_chunk_name(name) || name.substr(name.find('/') + 1).starts_with(".z");
  };
  const Result<bool> is_ours =
      *is_unfinished ? std::ranges::all_of(listing, may_be_ours) : is_unchanged_export(url, listing);
  TW_TRY(is_ours);
  if (*is_ours && (*is_unfinished || overwrite)) return {};
  return bad_input(
      fmt::format("-o {}: {}, or choose another name", url,
                  *is_ours ? "it exists; give --overwrite to replace it"
                           : "it exists and is not an earlier export, or was changed since; remove it"));
}

// What is there, if it may be replaced. A refusal counts only if the store stood still while it was read,
// since another export may be swapping it.
Result<Listing> replaceable_listing(const std::string& url, bool overwrite) {
  Result<Listing> listing = listing_of(url);
  for (int looks = 0; listing && looks < looks_max; ++looks) {
    const Result<> verdict = check_listing(url, *listing, overwrite);
    if (verdict) return listing;
    if (verdict.error().kind != Error::Kind::bad_input) return tl::unexpected(verdict.error());
    Result<Listing> again = listing_of(url);
    if (again && *again == *listing) return tl::unexpected(verdict.error());
    listing = std::move(again);
  }
  TW_TRY(listing);
  return unavailable(fmt::format("-o {}: another program keeps writing there; wait until it has ended", url));
}

class Publication {
 public:
  Publication(const BucketDraft& draft, std::set<std::string>& completed)
      : draft_(draft),
        completed_(completed),
        note_(bytes_of_text(
            fmt::format("This store is incomplete. It is being written from {}\n", draft.url()))) {}

  Result<> run(bool overwrite) {
    TW_TRY(gather());
    TW_TRY(check_bucket_store(draft_.out(), overwrite));  // so that a refused export stops no other
    TW_TRY(draft_.take_turn());
    Result<Listing> earlier = replaceable_listing(draft_.out(), overwrite);
    TW_TRY(earlier);
    earlier_ = std::move(*earlier);
    TW_TRY(take_claim());
    TW_TRY(close());
    TW_TRY(write_chunks());
    TW_TRY(remove_surplus());
    return open();
  }

 private:
  struct Written {
    platform::Fingerprint contents;
    std::int64_t stamp = 0;
  };

  std::string url_of(const std::string& name) const { return fmt::format("{}/{}", draft_.out(), name); }

  Result<Bytes> read_from_draft(const std::string& name) const {
    auto bytes = Buckets::get().read(fmt::format("{}/{}", draft_.content(), name));
    TW_TRY(bytes);
    if (!*bytes) return draft_.overtaken();
    return std::move(**bytes);
  }

  // Finds every chunk in the draft, since readers take a missing one for padding.
  Result<> gather() {
    const Result<Bytes> metadata = read_from_draft(".zmetadata");
    TW_TRY(metadata);
    std::optional<StoreContents> contents = StoreContents::of(text_of(*metadata));
    if (!contents) return failure(draft_.content() + "/.zmetadata is damaged; export again");
    documents_ = std::move(contents->documents);
    auto staged = draft_.staged();
    TW_TRY(staged);
    const Result<Listing> plain = listing_of(draft_.content());
    TW_TRY(plain);
    std::map<std::string, StagedObject> by_name;
    for (const StagedObject& object : *staged) by_name[object.name] = object;
    for (const std::string& name : contents->chunks) {
      if (auto found = by_name.extract(name))
        staged_chunks_.push_back(std::move(found.mapped()));
      else if (plain->contains(name))
        plain_chunks_.push_back(name);
      else if (!draft_.is_open().value_or(true))
        return draft_.overtaken();
      else
        return failure(fmt::format("{} was written but is not there", url_of(name)));
    }
    return {};
  }

  // What was written between the check of the earlier store and the claim may not be replaced.
  Result<> take_claim() {
    TW_TRY(write_notes({claim}));
    has_claim_ = true;
    const Result<Listing> now = listing_of(draft_.out());
    TW_TRY(now);
    const auto was_checked = [&](const auto& entry) {
      const auto found = earlier_.find(entry.first);
      return entry.first == claim || (found != earlier_.end() && found->second == entry.second);
    };
    if (std::ranges::all_of(*now, was_checked)) return {};
    if (!earlier_.contains(claim)) TW_TRY(Buckets::get().remove_if(url_of(claim), note_.view()));
    return draft_.overtaken();
  }

  // A user may remove the store, and with it the claim, and leave the draft.
  Result<> check_turn_and_claim() const {
    TW_TRY(draft_.check_turn());
    if (!has_claim_) return {};
    const Result<Bytes> held = Buckets::get().read(url_of(claim), 0, note_.view().size() + 1);
    TW_TRY(held);
    return std::ranges::equal(*held, note_.view()) ? Result<>() : draft_.overtaken();
  }

  // The condition for writing a name. It counts only if check_turn_and_claim() passes afterwards.
  Result<platform::Version> version_of(const std::string& name) const {
    if (earlier_.contains(name)) return Buckets::get().version_of(url_of(name));
    return platform::Version::of_free_name(url_of(name));
  }

  Result<std::vector<platform::Version>> versions_of(const auto& objects) const {
    std::vector<platform::Version> versions(objects.size());
    TW_TRY(transfer_each(objects.size(), requests_at_once, [&](std::size_t i) {
      return version_of(objects[i].name).map([&](platform::Version version) {
        versions[i] = std::move(version);
      });
    }));
    return versions;
  }

  Result<> close() {
    std::vector<std::string> openers, arrays;
    for (const auto& [name, object] : earlier_) {
      if (name == ".zmetadata" || name == ".zgroup") openers.push_back(name);
      if (name.ends_with("/.zarray")) arrays.push_back(name);
    }
    TW_TRY(write_notes(openers));
    return write_notes(arrays);
  }

  Result<> write_chunks() {
    for (std::span<const StagedObject> left = staged_chunks_; !left.empty();) {
      const auto batch = left.first(std::min(objects_of_a_batch, left.size()));
      left = left.subspan(batch.size());
      const auto versions = versions_of(batch);
      TW_TRY(versions);
      TW_TRY(check_turn_and_claim());
      TW_TRY(transfer_each(batch.size(), requests_at_once,
                           [&](std::size_t i) { return complete(batch[i], (*versions)[i]); }));
    }
    return transfer_each(plain_chunks_.size(), plain_chunks_at_once, [&](std::size_t i) {
      return read_from_draft(plain_chunks_[i]).and_then([&](Bytes bytes) {
        return write({{plain_chunks_[i], SharedView(std::move(bytes))}});
      });
    });
  }

  Result<> remove_surplus() {
    std::vector<std::string> names;
    for (const auto& [name, object] : earlier_) {
      if (is_chunk_name(name) ? !written_.contains(name) : name != claim && !documents_.contains(name))
        names.push_back(name);
    }
    TW_TRY(write_notes(names));
    for (const std::string& name : names) written_.erase(name);
    return transfer_each(names.size(), requests_at_once, [&](std::size_t i) {
      return Buckets::get().remove_if(url_of(names[i]), note_.view());
    });
  }

  Result<> open() {
    std::vector<NamedBytes> documents;
    for (const auto& [name, text] : documents_)
      if (name != ".zmetadata" && name != ".zgroup") documents.push_back({name, bytes_of_text(text)});
    TW_TRY(check_chunks());
    TW_TRY(write(documents));
    for (const char* name : {".zmetadata", ".zgroup"})
      TW_TRY(write({{name, bytes_of_text(documents_[name])}}));
    // All exports have the same .zgroup, so finding that one in place does not show whose store it is.
    TW_TRY(check_holds(".zmetadata"));
    // A claim beside a whole store means nothing, so the export has succeeded even if this fails.
    std::ignore = Buckets::get().remove_if(url_of(claim), note_.view());
    return {};
  }

  // S3 may accept a completion and yet keep an object whose upload began later.
  Result<> check_chunks() const {
    const Result<Listing> listing = listing_of(draft_.out());
    TW_TRY(listing);
    std::vector<std::string> doubtful;
    for (const auto& [name, written] : written_) {
      const auto found = listing->find(name);
      if (is_chunk_name(name) && (found == listing->end() || found->second.bytes != written.contents.bytes ||
                                  (found->second.stamp != 0 && found->second.stamp != written.stamp)))
        doubtful.push_back(name);
    }
    return transfer_each(doubtful.size(), plain_chunks_at_once,
                         [&](std::size_t i) { return check_holds(doubtful[i]); });
  }

  Result<> check_holds(const std::string& name) const {
    const Result<bool> is_there = Buckets::get().holds(url_of(name), written_.at(name).contents);
    TW_TRY(is_there);
    return *is_there ? Result<>() : draft_.overtaken();
  }

  Result<> write_notes(const std::vector<std::string>& names) {
    for (std::size_t first = 0; first < names.size(); first += objects_of_a_batch) {
      std::vector<NamedBytes> notes;
      for (std::size_t i = first; i < std::min(first + objects_of_a_batch, names.size()); ++i)
        notes.push_back({names[i], note_});
      TW_TRY(write(notes));
    }
    return {};
  }

  // Each write is conditional on a version that was read while this export still had the turn and the claim.
  Result<> write(const std::vector<NamedBytes>& objects) {
    const auto versions = versions_of(objects);
    TW_TRY(versions);
    const auto staged = draft_.stage(objects);
    TW_TRY(staged);
    TW_TRY(check_turn_and_claim());
    return transfer_each(objects.size(), requests_at_once, [&](std::size_t i) -> Result<> {
      const StagedObject& object = (*staged)[i];
      if (!object.upload.id.empty()) return complete(object, (*versions)[i]);
      const Result<bool> is_written =
          Buckets::get().put_if(object.upload.url, (*versions)[i], objects[i].bytes.view());
      TW_TRY(is_written);
      return note_written(object, *is_written ? std::optional<std::int64_t>(0) : std::nullopt);
    });
  }

  Result<> complete(const StagedObject& object, const platform::Version& version) {
    return Buckets::get().complete(object.upload, object.contents, version).and_then([&](auto stamp) {
      return note_written(object, stamp);
    });
  }

  Result<> note_written(const StagedObject& object, std::optional<std::int64_t> stamp) {
    if (!stamp) return draft_.overtaken();
    const std::lock_guard lock(mutex_);
    written_[object.name] = {object.contents, *stamp};
    if (*stamp != 0) completed_.insert(object.upload.id);
    return {};
  }

  const BucketDraft& draft_;
  std::set<std::string>& completed_;
  const SharedView note_;  // no JSON, so no reader opens what it stands in for
  Listing earlier_;        // what was checked, and may be replaced
  bool has_claim_ = false;
  std::map<std::string, std::string> documents_;
  std::vector<StagedObject> staged_chunks_;
  std::vector<std::string> plain_chunks_;
  std::mutex mutex_;  // of written_ and completed_, while requests run side by side
  std::map<std::string, Written> written_;
};

}  // namespace

Result<> check_bucket_store(const std::string& url, bool overwrite) {
  TW_TRY(replaceable_listing(url, overwrite));
  return {};
}

Result<> publish_bucket_store(const BucketDraft& draft, bool overwrite, std::set<std::string>& completed) {
  return Publication(draft, completed).run(overwrite);
}

}  // namespace tidewright::exports
