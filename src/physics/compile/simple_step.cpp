#include "physics/compile/simple_step.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/regex.hpp>
#include <set>

#include "physics/compile/tokens.hpp"

namespace tidewright::physics {
namespace {

// These bound the parser's depth and clang's time.
constexpr std::size_t file_tokens_max = 2000, step_tokens_max = 500, state_members_max = 16;

using Tokens = std::vector<std::string_view>;
using Phrases = std::vector<std::string>;

bool matches(std::string_view token, const boost::regex& pattern) {
  return boost::regex_match(token.begin(), token.end(), pattern);
}

// What may be written at a point of the file. A phrase is C++ text, and is compared token by token.
struct Scope {
  // No name hides another, so each phrase has one meaning. The keywords could stand for a parameter's name.
  std::set<std::string_view> names = {"tw",   "std",   "tidewright", "State",    "seed", "step",  "record",
                                      "long", "const", "volatile",   "register", "and",  "bitand"};
  Phrases values;  // doubles that are only read
  Phrases places;  // doubles of the particle that may be assigned
  Phrases randoms;
  // These are empty where there is no one particle.
  std::string state, move_begin, move_end, stop;
};

class Parser {
 public:
  struct Outside {};  // thrown at the first token that is not in the set

  explicit Parser(Tokens tokens) : tokens_(std::move(tokens)) {}
  std::string_view next() const { return at_ < tokens_.size() ? tokens_[at_] : ""; }

  SimpleStep file() {
    expect("namespace tw = tidewright;");
    while (accept("constexpr double")) constants();
    expect("struct");
    result_.type = declare();
    expect("{");
    keep_from(0);
    while (!accept("};")) member();
    result_.source += "};";
    expect(fmt::format(
        R"(extern "C" [[gnu::visibility("default")]] const ::tidewright::detail::Entry* tidewright_physics() {{)"
        "static constexpr auto entry = ::tidewright::detail::entry_of<{}>(); return &entry; }}",
        result_.type));
    accept(";");
    require(has_step_ && at_ == tokens_.size());
    return result_;
  }

 private:
  enum class Type { integer, real };  // an integer is a literal, perhaps negated

  static void require(bool holds) {
    if (!holds) throw Outside{};
  }
  bool accept(std::string_view phrase) {
    const Tokens wanted = tokenize(phrase, file_tokens_max).value_or(Tokens{});
    if (wanted.empty() || wanted.size() > tokens_.size() - at_ ||
        !std::equal(wanted.begin(), wanted.end(), &tokens_[at_]))
      return false;
    at_ += wanted.size();
    return true;
  }
  bool accept_any(const Phrases& phrases) {
    return std::ranges::any_of(phrases, [&](const std::string& phrase) { return accept(phrase); });
  }
  bool accept_token(const boost::regex& pattern) {
    if (!matches(next(), pattern)) return false;
    ++at_;
    return true;
  }
  void expect(std::string_view phrase) { require(accept(phrase)); }
  void keep_from(std::size_t first) {
    for (std::size_t i = first; i < at_; ++i) result_.source.append(tokens_[i]).append(" ");
  }

  std::string declare() {
    static const boost::regex name("[A-Za-z][A-Za-z0-9_]*");
    require(matches(next(), name) && scope_.names.insert(next()).second);
    return std::string(tokens_[at_++]);
  }
  // One with no name gets a phrase that matches nothing.
  std::string parameter(std::string_view type) {
    expect(type);
    return next() == "," || next() == ")" ? "@" : declare();
  }

  void member() {
    const std::size_t first = at_;
    if (accept("explicit " + result_.type) || accept(result_.type)) return constructor();
    if (accept("void seed")) {
      skip_group("(");
      expect("const");
      return skip_group("{");
    }
    if (accept("void record(")) return record();
    if (accept("void step(")) {
      step();
      require(!std::exchange(has_step_, true) && at_ - first <= step_tokens_max);
    } else if (accept("struct State {")) {
      const Scope outer = scope_;
      while (accept("double")) fields(state_members_);
      require(state_members_.size() <= state_members_max);
      expect("};");
      scope_ = outer;
    } else if (accept("static constexpr double")) {
      constants();
    } else if (accept("double")) {
      fields(scope_.values);
    } else {
      require(accept_any({"int", "bool"}));
      Phrases not_for_the_step;
      fields(not_for_the_step);
    }
    keep_from(first);
  }

  void fields(Phrases& names) {
    do {
      names.push_back(declare());
      if (accept("=") && !accept_any({"true", "false"})) full_expression();
    } while (accept(","));
    expect(";");
  }

  // A name has a value only after its initialiser, so none is read before it is set.
  void constants() {
    do {
      const std::string name = declare();
      expect("=");
      full_expression();
      scope_.values.push_back(name);
    } while (accept(","));
    expect(";");
  }

  void constructor() {
    skip_group("(");
    for (bool more = accept(":"); more; more = accept(",")) {
      require(scope_.names.contains(next()));
      ++at_;
      skip_group(next() == "{" ? "{" : "(");
    }
    skip_group("{");
  }

  // Code that only g++ compiles, and that runs before the step. It may hold anything that cannot reach
  // beyond its own function: no assembly, attribute, built-in or declaration of an outside name.
  void skip_group(std::string_view opening) {
    static const boost::regex opens(R"([({\[])"), closes(R"([)}\]])"), reaches_out("|_.*|asm|extern");
    expect(opening);
    for (int depth = 1; depth > 0; ++at_) {
      require(!matches(next(), reaches_out) && !accept("[["));
      depth += int{matches(next(), opens)} - int{matches(next(), closes)};
    }
  }

  void name_state(const std::string& state) {
    for (const std::string& member : state_members_) scope_.places.push_back(state + "." + member);
  }
  // `index` is empty for a tw::Particle.
  void name_particle(const std::string& particle, const std::string& index) {
    scope_.state = particle + ".state" + index;
    name_state(scope_.state);
    for (int axis = 0; axis < 3; ++axis)
      scope_.places.push_back(fmt::format("{}.position[{}]{}", particle, axis, index));
    scope_.values.push_back(particle + ".time" + index);
  }

  // g++ alone compiles it. It is in the set so that it cannot look at the sign of a NaN that the step made.
  void record() {
    static const boost::regex text("\".*");
    const Scope outer = scope_;
    expect("const tw::Particle<");
    accept("State");
    const std::string particle = parameter(">&");
    parameter(", const tw::Field&");
    const std::string out = parameter(", tw::Recorder&");
    expect(") const {");
    name_particle(particle, "");
    while (!accept("}")) {
      expect(out);
      if (accept(".position")) {
        accept_any({"<float>", "<double>"});
        expect("(" + particle);
      } else {
        require(accept("(") && accept_token(text) && accept(","));
        const bool is_float = accept("float(");
        full_expression();
        require((!is_float || accept(")")) && (!accept(",") || accept_token(text)));
      }
      require(accept_any({");", "),"}));
    }
    scope_ = outer;
  }

  void step() {
    const Scope outer = scope_;
    const bool is_batch = accept("tw::Batch<");
    if (!is_batch) expect("tw::Particle<");
    accept("State");
    const std::string p = parameter(">&");
    const std::string field = parameter(", const tw::Field&");
    const std::string dt = parameter(", double");
    scope_.values.push_back(dt);
    if (!is_batch) {
      scope_.randoms.push_back(parameter(", tw::Random&"));
      name_particle(p, "");
      scope_.move_begin = fmt::format("{0}.position = {1}.moved({0}.position, {{", p, field);
      scope_.move_end = "});";
      scope_.stop = p + ".stop();";
    }
    expect(") const {");
    // Only first, so that the engine is never given a number that the step has made.
    for (const char* scheme : {"rk4", "midpoint", "euler"})
      if (accept(fmt::format("tw::{}({}, {}, {});", scheme, p, field, dt))) break;
    while (!accept("}")) is_batch&& accept("for (int") ? loop(p, field) : statement();
    scope_ = outer;
  }

  // Each turn can name only its own particle, and no variable changes from one turn to the next.
  void loop(const std::string& batch, const std::string& field) {
    const Scope outer = scope_;
    const std::string i = declare();
    expect(fmt::format("= 0; {0} < {1}.size;", i, batch));
    require(accept_any({"++" + i + ")", i + "++)"}));
    name_particle(batch, "[" + i + "]");
    scope_.randoms.push_back(fmt::format("{}.random({})", batch, i));
    scope_.move_begin =
        fmt::format("{0}.set_position({1}, {2}.moved({0}.position_of({1}), {{", batch, i, field);
    scope_.move_end = "}));";
    scope_.stop = fmt::format("{}.stop({});", batch, i);
    if (accept("{")) {
      while (!accept("}")) statement();
    } else {
      statement();
    }
    scope_ = outer;
  }

  void statement() {
    if (accept_any({"const double", "constexpr double"})) return constants();
    if (accept("tw::Random&")) {
      const std::string name = declare();
      require(accept("=") && accept_any(scope_.randoms) && accept(";"));
      scope_.randoms.push_back(name);
    } else if (accept("State&")) {
      const std::string name = declare();
      require(accept("=") && accept(scope_.state) && accept(";"));
      name_state(name);
    } else if (accept(scope_.move_begin)) {
      // C++ works out the elements of a list from left to right, so each may draw.
      for (const std::string& end : Phrases{",", ",", scope_.move_end}) {
        full_expression();
        expect(end);
      }
    } else if (accept("if (")) {
      full_expression();
      require(accept_any({"<", "<=", ">", ">="}));
      sum();
      require(accept(")") && accept(scope_.stop));
    } else {
      require(accept_any(scope_.places) && accept_any({"=", "+=", "-=", "*=", "/="}));
      full_expression();
      expect(";");
    }
  }

  // A draw is the only side effect, and nothing else reads the generator. With one, order cannot matter.
  void full_expression() {
    has_drawn_ = false;
    sum();
  }

  Type sum() { return chain({"+", "-"}, &Parser::product); }
  Type product() { return chain({"*", "/"}, &Parser::operand); }
  // Every operation is on doubles, since one of its sides is.
  Type chain(const Phrases& operators, Type (Parser::*side)()) {
    Type type = (this->*side)();
    for (; accept_any(operators); type = Type::real)
      require((this->*side)() == Type::real || type == Type::real);
    return type;
  }

  Type operand() {
    static const boost::regex integer("0|[1-9][0-9]{0,8}");
    static const boost::regex real(
        R"((?=.*[.eE])(?=\.?[0-9])[0-9]{0,20}(\.[0-9]{0,24})?([eE][-+]?[0-9]{1,2})?)");
    if (accept("-")) return operand();
    if (accept_token(integer)) return Type::integer;
    if (accept_token(real) || accept_any(scope_.places) || accept_any(scope_.values)) return Type::real;
    if (accept("(")) {
      const Type type = sum();
      expect(")");
      return type;
    }
    if (accept_any(scope_.randoms)) {
      require(!std::exchange(has_drawn_, true) && accept_any({".uniform()", ".normal()"}));
      result_.draws = true;
      return Type::real;
    }
    // An integer argument would choose an overload that g++ may work out by itself.
    require(accept_any({"tw::", "std::"}) && accept_any({"sqrt(", "exp(", "exp2(", "log(", "sin(", "cos("}) &&
            sum() == Type::real && accept(")"));
    return Type::real;
  }

  const Tokens tokens_;
  std::size_t at_ = 0;
  Scope scope_;
  Phrases state_members_;
  bool has_step_ = false, has_drawn_ = false;
  SimpleStep result_;
};

}  // namespace

Result<SimpleStep> parse_simple_step(std::string_view text) {
  std::optional<Tokens> tokens = tokenize(text, file_tokens_max);
  if (!tokens)
    return failure("clang takes only simple files, and this is long, or has a pragma or an odd literal");
  Parser parser(std::move(*tokens));
  try {
    return parser.file();
  } catch (const Parser::Outside&) {
    return failure(fmt::format("clang takes only simple files, and this one stops being simple at `{:.40}`",
                               parser.next()));
  }
}

}  // namespace tidewright::physics
