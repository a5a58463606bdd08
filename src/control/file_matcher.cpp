#include "control/file_matcher.hpp"

namespace tidewright::control {

void FileMatcher::answer(ask::SameFiles question, const std::function<void(Answer)>& reply) {
  constexpr std::size_t outstanding_max = 16;
  if (outstanding_ == outstanding_max || question.files.size() > ask::SameFiles::files_max)
    return reply(Error{Error::Kind::unavailable, ""});
  ++outstanding_;
  const auto answer = std::make_shared<Answer>(Accepted{});
  platform_.background.run(
      [&objects = platform_.objects, files = std::move(question.files), answer] {
        for (const auto& [path, identity] : files)
          if (const std::uint64_t own = objects.identity_of(path); own != 0 && own != identity)
            *answer = Error{Error::Kind::bad_input, path + " is a copy"};
      },
      [this, answer, reply] {
        --outstanding_;
        reply(std::move(*answer));
      });
}

}  // namespace tidewright::control
