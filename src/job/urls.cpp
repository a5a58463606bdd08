#include "job/urls.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "base/schema.hpp"
#include "job/toml_text.hpp"
#include "platform/url.hpp"

namespace tidewright::job {
namespace {

using schema::detail::is_a;

// Visits each string that a struct stores, by the fields() that store it, so that a new member is covered
// too.
struct EveryString {
  std::function<void(std::string&)> on_string;
  std::function<void(platform::Object&)> on_object;  // in place of its strings

  template <class T>
  void walk(T& value) {
    if constexpr (std::same_as<T, std::string>) {
      on_string(value);
    } else if constexpr (std::same_as<T, platform::Object>) {
      on_object(value);
    } else if constexpr (std::same_as<T, field::File>) {  // its fields() takes the object apart
      walk(value.object);
      walk(value.joined);
    } else if constexpr (is_a<T, std::optional>) {
      if (value) walk(*value);
    } else if constexpr (is_a<T, std::pair>) {
      walk(value.second);
    } else if constexpr (is_a<T, std::variant>) {
      std::visit([this](auto& held) { this->walk(held); }, value);
    } else if constexpr (std::ranges::range<T>) {
      if constexpr (std::is_class_v<std::ranges::range_value_t<T>>)
        for (auto& element : value) walk(element);
    } else if constexpr (std::is_class_v<T>) {
      value.fields(*this);
    }
  }

  void operator()(schema::Number, auto& member) { walk(member); }
  void compressed(schema::Number, auto& member) { walk(member); }
  void short_list(schema::Number, auto& list) { walk(list); }
  void long_list(schema::Number, auto&) {}  // short_list() has visited the same list
  void retired(schema::Number) {}
};

bool has_url(std::string_view text) { return text.find("://") != text.npos; }

// A program is JSON, whose escapes would mislead without_secrets(). It holds the Python source.
std::string program_without_secrets(const std::string& program) {
  using Json = nlohmann::ordered_json;
  if (!has_url(program)) return program;
  const Json hidden = Json::parse(
      program,
      [](int, Json::parse_event_t, Json& value) {
        if (value.is_string()) value = platform::without_possible_secrets(value.get<std::string>());
        return true;
      },
      false);
  return hidden.is_discarded() ? platform::without_possible_secrets(program) : hidden.dump();
}

}  // namespace

void hide_parameters(Job& job, const std::function<std::string(const std::string&)>& hidden) {
  job.text = without_comments(job.text);  // versions before 0.14.0 stored them
  std::string program = program_without_secrets(std::exchange(job.physics.program, {}));
  auto parameters = job.physics.parameters;

  std::vector<std::string> spaced;  // a text does not show where these end
  const auto note = [&](const std::string& url) {
    if (platform::as_one_word(url) != url) spaced.push_back(url);
  };
  EveryString{note, [&](platform::Object& object) { note(object.path); }}.walk(job);
  const auto in_text = [&](std::string& text) {
    if (!has_url(text)) return;
    for (const std::string& url : spaced) boost::replace_all(text, url, platform::as_one_word(url));
    text = platform::without_possible_secrets(std::move(text));
  };
  EveryString{in_text, [&](platform::Object& object) { object.path = hidden(object.path); }}.walk(job);

  // A C++ physics reads its parameters on the nodes. Python has used its own by now.
  for (auto& [name, value] : parameters) {
    const auto* text = std::get_if<std::string>(&value);
    if (program.empty() && text != nullptr && platform::check_for_secrets(*text))
      job.physics.parameters[name] = std::move(value);
  }
  job.physics.program = std::move(program);
}

Result<> check_secrets_can_be_hidden(const Job& job) {
  const auto refuse = [](const std::string& key) {
    return bad_input(fmt::format(
        "physics.{}: a URL holds a password, a token or a signature, which would be stored with the job; "
        "fetch that file beforehand, and give its path",
        key));
  };
  if (!job.physics.program.empty()) return {};
  for (const auto& [name, value] : job.physics.parameters) {
    const auto* text = std::get_if<std::string>(&value);
    if (text != nullptr && !platform::check_for_secrets(*text)) return refuse("parameters." + name);
  }
  // The library holds the source's string literals, each ended by a zero.
  const std::string_view code(reinterpret_cast<const char*>(job.physics.library.data()),
                              job.physics.library.size());
  for (std::size_t at = code.find("://"); at != code.npos; at = code.find("://", at + 1)) {
    const std::size_t first = code.rfind('\0', at) + 1;
    if (!platform::check_for_secrets(code.substr(first, code.find('\0', at) - first)))
      return refuse("source");
  }
  return {};
}

}  // namespace tidewright::job
