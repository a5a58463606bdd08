#include "physics/final_templates.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <optional>
#include <set>
#include <utility>

namespace tidewright::physics {
namespace {

using Words = std::vector<std::string>;

// include/tidewright leaves these in the library, and at the end of TIDEWRIGHT_PHYSICS.
constexpr std::string_view final_mark = "tidewright: a final physics", end_mark = "struct TidewrightEnd;";

// No member has this type, so the error lists all of that name.
constexpr std::string_view listing = R"(
template <class P> auto tidewright_list_seed() { TidewrightEnd* (P::*member)() volatile && = &P::seed; }
template <class P> auto tidewright_list_record() { TidewrightEnd* (P::*member)() volatile && = &P::record; }
template <class... P> auto tidewright_list(::tidewright::detail::Types<P...>) {
  if constexpr (!::tidewright::detail::Adapter<TidewrightType>::seeds) (tidewright_list_seed<P>(), ...);
  if constexpr (!::tidewright::detail::Adapter<TidewrightType>::records) (tidewright_list_record<P>(), ...);
}
using TidewrightListed = decltype(tidewright_list(::tidewright::detail::Family<TidewrightType>::type()));
)";

// A listing keeps the names of aliases, so the compiler is asked what each word means.
constexpr std::string_view before_questions = R"(
using TidewrightState = ::tidewright::detail::StateOf<TidewrightType>::type;
using TidewrightOne = ::tidewright::Particle<TidewrightState>;
template <class T> constexpr bool tidewright_is =
    std::is_class_v<T> && ::tidewright::detail::is_among<T, TidewrightState, ::tidewright::Recorder>;
template <class S> constexpr bool tidewright_is<::tidewright::Particle<S>> = true;
template <class S> constexpr bool tidewright_is<::tidewright::Batch<S>> = true;
template <class T> constexpr bool tidewright_means =
    tidewright_is<std::remove_cv_t<std::remove_pointer_t<std::remove_reference_t<T>>>>;
template <class... P> constexpr bool tidewright_any(::tidewright::detail::Types<P...>, auto test) {
  return (test(static_cast<P*>(nullptr)) || ...);
}
)";

bool is_in_a_name(char c) {
  return std::isalnum(static_cast<unsigned char>(c)) || c == '_' || c == ':' || c & 0x80;
}

Words words_in(const std::string& text) {
  Words words;
  boost::split(words, text, std::not_fn(is_in_a_name));
  std::erase(words, "");
  return words;
}

// What is between the bracket at `at` and its partner, where `at` is left.
Words list_at(const std::string& text, std::size_t& at) {
  Words items(1);
  for (int round = 0, angled = 0; ++at < text.size();) {
    const char c = text[at];
    round += (c == '(') - (c == ')');
    if (round == 0) angled += (c == '<') - (c == '>');  // or else they may compare
    if (round < 0 || angled < 0) break;
    if (c == ',' && round + angled == 0)
      items.emplace_back();
    else if (c != ' ' || !items.back().empty())
      items.back() += c;
  }
  return items;
}

// As in "template<class K, class auto:1> requires C<auto:1> void B<S>::seed(auto:1&, S, Of<K>) [with S =
// int]".
struct Declaration {
  std::string text;
  Words unknowns;  // the names of the template's parameters
  Words parameters;
  std::string rest;   // the result and the constraints
  std::string given;  // the arguments of its class, if that is a template too
};

std::optional<Declaration> declaration_in(std::string line, const std::string& name) {
  if (line.find("template<") == line.npos) return std::nullopt;
  line.erase(0, line.find("template<"));
  boost::erase_all(line, "{anonymous}::");
  boost::trim_right_if(line, boost::is_any_of("'’"));
  const std::size_t with = std::min(line.find(" [with "), line.size());
  Declaration declaration{.text = line.substr(0, with), .given = line.substr(with)};
  line.resize(with);
  std::size_t at = line.find('<');
  for (const std::string& unknown : list_at(line, at))
    if (const Words words = words_in(unknown); words.size() > 1) declaration.unknowns.push_back(words.back());
  const std::size_t named = line.find(fmt::format("::{}(", name), at);
  if (named == line.npos) return std::nullopt;
  declaration.rest = line.substr(at, named - at);
  // g++ 11 puts the name of a class template before the aliases that it has, as in B<S>::Drop.
  if (line[named - 1] == '>') {
    std::size_t from = named;
    for (int depth = 0; from > at && (depth > 0 || line[from - 1] == '>' || is_in_a_name(line[from - 1]));) {
      --from;
      depth += (line[from] == '>') - (line[from] == '<');
    }
    const std::string owner = line.substr(from, named - from) + "::";
    line.replace(named, line.npos, boost::erase_all_copy(line.substr(named), owner));
  }
  at = line.find('(', named);
  declaration.parameters = list_at(line, at);
  declaration.rest += line.substr(at);
  return declaration;
}

bool can_change(const std::string& parameter) {
  return !parameter.starts_with("const ") && parameter.find_first_of("&*") != parameter.npos;
}

// It holds if any of the `signs` does, and none of the `excuses`. These are C++. Many do not compile, and so
// do not hold.
struct Suspicion {
  std::string mistake;
  std::set<std::string> signs, excuses;
};

// That a parameter's type names a particle, a batch, a State or a Recorder.
Suspicion of_named_types(const Declaration& declaration) {
  Words words = words_in(boost::join(declaration.parameters, " "));
  for (const std::string& word : Words(words)) {
    const std::size_t at = declaration.given.find(fmt::format(" {} = ", word));
    if (at == std::string::npos) continue;
    const Words more = words_in(declaration.given.substr(at, declaration.given.find(';', at) - at));
    words.insert(words.end(), more.begin(), more.end());
  }
  Suspicion suspicion;
  for (const std::string& word : words) {
    if (std::ranges::count(declaration.unknowns, word) > 0 || word.starts_with(':')) continue;
    for (const std::string& type : {word, word + "<TidewrightState>"}) {
      suspicion.signs.insert(fmt::format("tidewright_means<{}>", type));
      suspicion.signs.insert(fmt::format(
          "tidewright_any(::tidewright::detail::Family<TidewrightType>::type(), []<class P>(P*) {{ "
          "return requires {{ requires tidewright_means<typename P::{}{}>; }}; }})",
          type == word ? "" : "template ", type));
    }
  }
  return suspicion;
}

// That a particle could be the `unknown`, unless a concept forbids it. A listing leaves out their namespaces.
Suspicion of_unknown(const Declaration& declaration, const std::string& unknown) {
  Suspicion suspicion{.signs = {"true"}};
  const std::string& rest = declaration.rest;
  const std::string constraints = rest.substr(std::min(rest.find("requires "), rest.size()));
  for (const std::string& word : words_in(constraints)) {
    std::size_t at = constraints.find(fmt::format("{}<{}", word, unknown));
    if (at == constraints.npos) continue;
    Words arguments = list_at(constraints, at += word.size());
    if (std::exchange(arguments[0], "TidewrightOne") != unknown) continue;
    for (const char* scope : {"", "std::", "std::ranges::"})
      suspicion.excuses.insert(fmt::format("!{}{}<{}>", scope, word, boost::join(arguments, ", ")));
  }
  return suspicion;
}

std::vector<Suspicion> suspicions_of(const Declaration& declaration) {
  const auto& [text, unknowns, parameters, rest, given] = declaration;
  const bool only_makes_a_value =
      std::ranges::none_of(parameters, can_change) && rest.find(" void ") == rest.npos;
  if (only_makes_a_value) return {};
  std::vector<Suspicion> suspicions = {of_named_types(declaration)};
  const auto parameter_of = [&](const std::string& unknown) {
    return std::ranges::find_if(parameters, [&](const std::string& parameter) {
      Words words = words_in(parameter);
      std::erase(words, "const");
      return words == Words{unknown};
    });
  };
  const bool suits_the_calls_of_entry_hpp =
      std::ranges::none_of(unknowns,
                           [&](const auto& each) { return parameter_of(each) == parameters.end(); }) &&
      (unknowns.size() == 1 || rest.find("requires ") == rest.npos);
  if (suits_the_calls_of_entry_hpp) return suspicions;
  const Words uses = words_in(boost::join(parameters, " "));
  // A type such as std::array<T, n> is listed with the library's names, as in std::array<_Tp, _Nm>. If those
  // outnumber the unknowns that are not seen, then one that is seen is deduced there too.
  std::set<std::string> renamed(uses.begin(), uses.end());
  std::erase_if(renamed,
                [&](const auto& word) { return word[0] != '_' || std::ranges::count(unknowns, word) > 0; });
  const auto is_unseen = [&](const std::string& unknown) { return std::ranges::count(uses, unknown) == 0; };
  if (std::ssize(renamed) > std::ranges::count_if(unknowns, is_unseen)) return suspicions;
  for (const std::string& unknown : unknowns) {
    const auto parameter = parameter_of(unknown);
    if (parameter != parameters.end() && can_change(*parameter) && std::ranges::count(uses, unknown) == 1)
      suspicions.push_back(of_unknown(declaration, unknown));
  }
  return suspicions;
}

std::vector<Suspicion> suspicions_in(const std::string& listed) {
  Words lines;
  std::vector<Suspicion> suspicions;
  for (const std::string& line : boost::split(lines, listed, boost::is_any_of("\n"))) {
    for (const char* name : {"seed", "record"}) {
      const std::optional<Declaration> declaration = declaration_in(line, name);
      if (!declaration) continue;
      for (Suspicion& suspicion : suspicions_of(*declaration)) {
        suspicion.mistake = fmt::format(
            "{} must be as docs/physics.md shows, but this could never be called: `{:.300}`. A helper needs "
            "another name",
            name, declaration->text);
        if (!suspicion.signs.empty()) suspicions.push_back(std::move(suspicion));
      }
    }
  }
  return suspicions;
}

}  // namespace

Result<> check_final_templates(std::string_view library, const std::string& preprocessed,
                               const Diagnose& diagnose) {
  const std::size_t end = preprocessed.rfind(end_mark);
  if (library.find(final_mark) == library.npos || end == preprocessed.npos) return {};
  const auto ask = [&](const std::string& code) -> Result<std::string> {
    constexpr std::string_view last_word = "tidewright: that is all";
    Result<std::string> said =
        diagnose(std::string(preprocessed)
                     .insert(end + end_mark.size(),
                             fmt::format("\n{}\nstatic_assert(false, \"{}\");\n", code, last_word)));
    if (said && said->find(last_word) == said->npos)
      return unavailable("the compiler ended early; see whether it lacks memory");
    return said;
  };
  const Result<std::string> listed = ask(std::string(listing));
  TW_TRY(listed);
  const std::vector<Suspicion> suspicions = suspicions_in(*listed);
  if (suspicions.empty()) return {};
  const auto answer = [](const char* what, std::size_t i) {
    return fmt::format("tidewright: {} {}.", what, i);
  };
  std::string questions(before_questions);
  for (std::size_t i = 0; i < suspicions.size(); ++i) {
    for (const std::string& sign : suspicions[i].signs)
      questions += fmt::format("static_assert(!({}), \"{}\");\n", sign, answer("sign", i));
    for (const std::string& excuse : suspicions[i].excuses)
      questions += fmt::format("static_assert(!({}), \"{}\");\n", excuse, answer("excuse", i));
  }
  const Result<std::string> answers = ask(questions);
  TW_TRY(answers);
  for (std::size_t i = 0; i < suspicions.size(); ++i)
    if (boost::contains(*answers, answer("sign", i)) && !boost::contains(*answers, answer("excuse", i)))
      return bad_input(suspicions[i].mistake);
  return {};
}

}  // namespace tidewright::physics
