#include "control/file_matcher.hpp"

#include "platform/file_marks.hpp"

namespace tidewright::control {

void FileMatcher::answer(ask::SameFiles question, const std::function<void(Answer)>& reply) {
  constexpr std::size_t outstanding_max = 16;
  if (outstanding_ == outstanding_max || question.files.size() > ask::SameFiles::files_max)
    return reply(Error{Error::Kind::unavailable, ""});
  ++outstanding_;
  const auto answer = std::make_shared<Answer>(Accepted{});
  platform_.background.run(
      [&objects = platform_.objects, files = std::move(question.files), answer] {
        for (const auto& [path, identity] : files) {
          const std::uint64_t own = objects.identity_of(path);
          // Only a copy can bring a file on another machine's disk here. A shared one may yet be mounted.
          if (own == 0 ? !platform::Volume::in(identity).is_shared()
                       : !platform::is_same_file(own, identity)) {
            *answer = Error{Error::Kind::bad_input, path + " is a copy, or needs one"};
            return;
          }
          if (own == 0) *answer = Error{Error::Kind::unavailable, path + " is not there"};
        }
      },
      [this, answer, reply] {
        --outstanding_;
        reply(std::move(*answer));
      });
}

}  // namespace tidewright::control
