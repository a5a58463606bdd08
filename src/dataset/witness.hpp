// A store through which one file is looked into. It finds the file and reads its start by one request, and
// notes every range that is read. Whatever was concluded from them holds for any file that has the same size,
// and the same bytes there. Safe on any thread.
#pragma once

#include <map>
#include <mutex>

#include "dataset/notes.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

struct Testimony {
  using Range = std::pair<std::uint64_t, std::uint64_t>;  // an offset and a length

  std::vector<Range> ranges;
  Fingerprint of_bytes{};

  bool operator==(const Testimony&) const = default;
};

class Witness final : public platform::Objects {
 public:
  Witness(platform::Objects& store, const std::string& path, std::uint64_t head_bytes);

  const platform::Object* object() const { return found_ && *found_ ? &**found_ : nullptr; }
  // No read has failed, and no other object was consulted.
  bool is_sound() const { return is_sound_; }
  // Nothing, unless it is sound; nor if so much was read that to read it again would save little.
  std::optional<Testimony> testimony();
  // It reads those ranges. False also if they cannot be read.
  bool confirms(const Testimony& earlier);

  Result<std::optional<platform::Object>> stat(const std::string& path) override;
  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override;
  Result<std::vector<platform::Object>> list(const std::string& prefix) override;
  Result<platform::Globbed> glob(const std::string& pattern) override;
  void allow_for(const Error& error) override { store_.allow_for(error); }

 private:
  platform::Objects& store_;
  const std::string& path_;
  Result<std::optional<platform::Object>> found_;
  std::mutex mutex_;
  std::map<Testimony::Range, Bytes> read_;
  std::atomic<bool> is_sound_ = true, is_whole_ = true;  // the latter, if nothing was read but that
};

}  // namespace tidewright::dataset
