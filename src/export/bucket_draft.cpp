#include "export/bucket_draft.hpp"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "export/draft.hpp"
#include "export/exported_store.hpp"

namespace tidewright::exports {
namespace {

using Json = nlohmann::json;
using platform::Buckets;
using platform::transfer_each;

constexpr std::string_view draft_mark = ".incomplete-";
constexpr std::size_t number_digits = 8, rank_digits = number_digits + 16;  // the rest breaks ties
constexpr std::size_t batch_objects_max = 64, batch_bytes_max = 16 * MiB;
constexpr std::size_t batch_requests_at_once = 16, requests_at_once = 32;

// By the URLs of the drafts, in the order of their ranks: whether each is being published.
Result<std::map<std::string, bool>> drafts_of(const std::string& out) {
  const std::string prefix = out + std::string(draft_mark);
  const auto objects = Buckets::get().objects_under(prefix);
  TW_TRY(objects);
  std::map<std::string, bool> drafts;
  const std::size_t end = prefix.size() + rank_digits;
  for (const platform::Object& object : *objects) {
    if (object.path.find_first_not_of("0123456789abcdef", prefix.size()) == end && object.path[end] == '/')
      drafts[object.path.substr(0, end)] |= object.path.substr(end) == "/ready";
  }
  return drafts;
}

Result<std::vector<std::string>> urls_under(const std::string& prefix) {
  auto objects = Buckets::get().objects_under(prefix);
  TW_TRY(objects);
  std::vector<std::string> urls;
  for (platform::Object& object : *objects) urls.push_back(std::move(object.path));
  return urls;
}

Result<> put_text(const std::string& url, const std::string& text) {
  return Buckets::get().put(url, std::as_bytes(std::span(text)));
}

Result<> put_receipt(const std::string& url, const std::vector<StagedObject>& objects) {
  Json receipt = Json::array();
  for (const auto& [name, upload, contents] : objects)
    receipt.push_back({name, upload.id, upload.parts, contents.bytes, contents.hash});
  return put_text(url, receipt.dump());
}

}  // namespace

Result<BucketDraft> BucketDraft::next_of(const std::string& out) {
  const auto drafts = drafts_of(out);
  TW_TRY(drafts);
  std::uint32_t highest = 0;
  if (!drafts->empty()) {
    const char* const digits = drafts->rbegin()->first.c_str() + out.size() + draft_mark.size();
    std::from_chars(digits, digits + number_digits, highest, 16);
  }
  return BucketDraft(out, fmt::format("{}{}{:08x}{}", out, draft_mark, highest + 1, unique_suffix()));
}

BucketDraft BucketDraft::with_content(const std::string& content) {
  return {content.substr(0, content.rfind(draft_mark)), content.substr(0, content.rfind('/'))};
}

Result<> BucketDraft::open() const { return put_text(url_ + "/open", out_); }

Result<bool> BucketDraft::is_open() const { return Buckets::get().has(url_ + "/open"); }

tl::unexpected<Error> BucketDraft::overtaken() const {
  return failure(fmt::format(
      "-o {}: another export has taken that name meanwhile, or this one's uploads were removed; run it again",
      out_));
}

Result<std::vector<StagedObject>> BucketDraft::stage(const std::vector<NamedBytes>& objects) const {
  std::vector<StagedObject> staged;
  staged.reserve(objects.size());
  for (const auto& [name, bytes] : objects)
    staged.push_back(
        {name, {.url = fmt::format("{}/{}", out_, name)}, platform::Fingerprint::of(bytes.view())});
  const std::string receipt = fmt::format("{}/uploads/{}", url_, unique_suffix());
  const std::vector<std::string> receipts{receipt + ".begun", receipt + ".sent"};

  // The first receipt precedes the bytes, so that a writer that is killed leaves none that cannot be found.
  const auto send = [&]() -> Result<> {
    TW_TRY(transfer_each(staged.size(), batch_requests_at_once, [&](std::size_t i) {
      platform::Upload& upload = staged[i].upload;
      return Buckets::get().begin_upload(upload.url).map([&](std::string id) { upload.id = std::move(id); });
    }));
    TW_TRY(put_receipt(receipts[0], staged));
    return transfer_each(staged.size(), batch_requests_at_once, [&](std::size_t i) -> Result<> {
      platform::Upload& upload = staged[i].upload;
      if (upload.id.empty()) return {};
      return Buckets::get().put_part(upload, 0, objects[i].bytes.view()).map([&](std::string etag) {
        upload.parts = {std::move(etag)};
      });
    });
  };
  const Result<> sent = send();
  // From here on the client may rely on these uploads, so only a closed draft justifies aborting them.
  if (sent) TW_TRY(put_receipt(receipts[1], staged));
  const Result<bool> is_still_open = is_open();
  if (sent) TW_TRY(is_still_open);
  if (sent && *is_still_open) return staged;
  // If this fails too, the receipts stay for the next export.
  std::ignore = abort(staged).and_then([&] { return Buckets::get().remove(receipts); });
  return is_still_open.value_or(true) ? tl::unexpected(sent.error()) : overtaken();
}

Result<std::vector<StagedObject>> BucketDraft::in_receipts(const std::vector<std::string>& urls) const {
  std::vector<StagedObject> objects;
  std::mutex mutex;
  const auto read_receipt = [&](std::size_t i) -> Result<> {
    const auto bytes = Buckets::get().read(urls[i]);
    TW_TRY(bytes);
    if (!*bytes) return {};  // a receipt is removed only after its uploads have been aborted
    const std::lock_guard lock(mutex);
    try {
      const char* const text = reinterpret_cast<const char*>((*bytes)->data());
      for (const Json& entry : Json::parse(text, text + (*bytes)->size())) {
        const auto name = entry.at(0).get<std::string>();
        objects.push_back({name,
                           {fmt::format("{}/{}", out_, name), entry.at(1).get<std::string>(),
                            entry.at(2).get<std::vector<std::string>>()},
                           {entry.at(3).get<std::uint64_t>(), entry.at(4).get<std::uint64_t>()}});
      }
    } catch (const Json::exception&) {
      return failure(fmt::format("{} is damaged; once no export to {} runs, remove it", urls[i], out_));
    }
    return {};
  };
  TW_TRY(transfer_each(urls.size(), requests_at_once, read_receipt));
  std::erase_if(objects, [](const StagedObject& object) { return object.upload.id.empty(); });
  return objects;
}

Result<std::vector<StagedObject>> BucketDraft::staged() const {
  auto receipts = urls_under(url_ + "/uploads/");
  TW_TRY(receipts);
  std::erase_if(*receipts, [](const std::string& url) { return !url.ends_with(".sent"); });
  return in_receipts(*receipts);
}

Result<> BucketDraft::abort(const std::vector<StagedObject>& objects) const {
  return transfer_each(objects.size(), requests_at_once, [&](std::size_t i) {
    return objects[i].upload.id.empty() ? Result<>() : Buckets::get().abort(objects[i].upload);
  });
}

// Each of two drafts writes `ready` before it lists, so at least one sees the other. Only the higher acts.
Result<> BucketDraft::take_turn() const {
  TW_TRY(put_text(url_ + "/ready", out_));
  const auto drafts = drafts_of(out_);
  TW_TRY(drafts);
  for (const auto& [url, is_ready] : *drafts)
    if (url > url_ && is_ready) return overtaken();
  TW_TRY(check_turn());
  for (const auto& [url, is_ready] : *drafts)
    if (url < url_) TW_TRY(BucketDraft(out_, url).remove());
  return {};
}

// Both are asked for, since a repeated request that lands late may bring one of them back.
Result<> BucketDraft::check_turn() const {
  for (const char* name : {"/ready", "/open"}) {
    const Result<bool> is_there = Buckets::get().has(url_ + name);
    TW_TRY(is_there);
    if (!*is_there) return overtaken();
  }
  return {};
}

Result<> BucketDraft::remove(const std::set<std::string>& completed) const {
  const std::string ready = url_ + "/ready";
  TW_TRY(Buckets::get().remove({url_ + "/open"}));
  auto urls = urls_under(url_ + "/");
  TW_TRY(urls);
  std::vector<std::string> receipts;
  std::ranges::copy_if(*urls, std::back_inserter(receipts),
                       [&](const std::string& url) { return url.starts_with(url_ + "/uploads/"); });
  auto objects = in_receipts(receipts);
  TW_TRY(objects);
  std::set<std::string> seen = completed;
  std::erase_if(*objects, [&](const StagedObject& object) { return !seen.insert(object.upload.id).second; });
  TW_TRY(abort(*objects));
  // Lower drafts give way for as long as this one could complete an upload.
  std::erase(*urls, ready);
  TW_TRY(Buckets::get().remove(*urls));
  return Buckets::get().remove({ready});
}

Result<> BucketDraftWriter::add(std::string name, Bytes bytes) {
  bytes.shrink_to_fit();
  batch_bytes_ += bytes.size();
  batch_.push_back({std::move(name), SharedView(std::move(bytes))});
  return batch_.size() < batch_objects_max && batch_bytes_ < batch_bytes_max ? Result<>() : send_batch();
}

Result<> BucketDraftWriter::flush() {
  if (!batch_.empty()) TW_TRY(send_batch());
  return sending_.finish();
}

Result<> BucketDraftWriter::send_batch() {
  const auto send = [draft = draft_, batch = std::exchange(batch_, {})]() -> Result<> {
    std::vector<NamedBytes> chunks, plain;
    for (const NamedBytes& object : batch) (is_chunk_name(object.name) ? chunks : plain).push_back(object);
    if (!chunks.empty()) {
      const auto staged = draft.stage(chunks);
      TW_TRY(staged);
      for (std::size_t i = 0; i < chunks.size(); ++i)
        if ((*staged)[i].upload.id.empty()) plain.push_back(chunks[i]);
    }
    return transfer_each(plain.size(), batch_requests_at_once, [&](std::size_t i) {
      return Buckets::get().put(fmt::format("{}/{}", draft.content(), plain[i].name), plain[i].bytes.view());
    });
  };
  return sending_.add(std::exchange(batch_bytes_, 0), send);
}

}  // namespace tidewright::exports
