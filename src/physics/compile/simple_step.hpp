// The closed set of physics files whose step clang may compile. The step is straight-line arithmetic on
// doubles, so C++ leaves a compiler no choice in it. journal/a-closed-set-for-clang.md argues each rule.
//
//   file      = "namespace tw = tidewright;" {constants} "struct" NAME "{" {member} "};" TIDEWRIGHT_PHYSICS
//   member    = "struct State {" {"double" fields} "};" | ("double" | "int" | "bool") fields
//             | "static" constants | constructor | seed | step | record
//   step      = ["tw::rk4(p, field, dt);"] {statement}, or for a batch {constants | loop over {statement}}
//   statement = constants | a name for the State or the Random | place ("=" | "+=" | "-=" | "*=" | "/=") sum
//             | the position becomes field.moved(position, {sum, sum, sum}) | "if (" sum "<" sum ")" stop
//   record    = {out.position(p) | out("name", sum) | out("name", float(sum))}
//   sum       = + - * / ( ) sqrt exp exp2 log sin cos, of literals, doubles and one draw at most
#pragma once

#include <string>

#include "base/result.hpp"

namespace tidewright::physics {

struct SimpleStep {
  std::string type;    // the physics' name
  std::string source;  // the file's tokens, less the constructor, seed, record and TIDEWRIGHT_PHYSICS
  bool draws = false;
};

// `text` is what follows tidewright/physics.hpp in g++'s preprocessed output. The answer holds only if g++
// compiles that. The error says what lies outside the set.
Result<SimpleStep> parse_simple_step(std::string_view text);

}  // namespace tidewright::physics
