// One question about a variable, and what each source says of it. The job's key wins. Without one, the
// answer needs evidence, and nothing may go against it.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

namespace tidewright::dataset::cf {

template <class T>
class Verdict {
 public:
  struct Sign {
    T value;
    std::string source;  // such as "its standard_name"
  };
  struct Conflict {
    Sign first, other;
  };

  void hear_key(T value, std::string source) { key_ = {std::move(value), std::move(source)}; }
  // The surest comes first.
  void hear_evidence(T value, std::string source) {
    signs_.insert(signs_.begin() + proofs_++, {std::move(value), std::move(source)});
  }
  // Free text, or whatever else is too often false to decide. It can only contradict.
  void hear_hint(T value, std::string source) { signs_.push_back({std::move(value), std::move(source)}); }

  std::optional<Conflict> conflict() const {
    const auto other = std::find_if(signs_.rbegin(), signs_.rend(),
                                    [&](const Sign& sign) { return sign.value != signs_[0].value; });
    if (key_ || other == signs_.rend()) return std::nullopt;
    return Conflict{signs_[0], *other};
  }
  std::optional<Sign> answer() const {
    if (key_ || proofs_ == 0 || conflict()) return key_;
    return signs_[0];
  }

 private:
  std::optional<Sign> key_;
  std::vector<Sign> signs_;  // the evidence, then the hints
  std::ptrdiff_t proofs_ = 0;
};

}  // namespace tidewright::dataset::cf
