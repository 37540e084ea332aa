// How a scenario joins `farheap-bench`. Put it in a file or folder under scenarios/:
//
//   class Echo : public Scenario {
//     void declare(Flags& flags) override { flags.add("--clients", clients_, "How many"); }
//     Report run() override { ... return Report().set("wrong", wrong); }
//     unsigned clients_ = 10;
//   };
//   const Registered<Echo> kEcho("echo", "Times round trips");
//
// The report becomes the last line of the output. The exit code is 1 if its `wrong` is not zero,
// and 2 if `run` throws.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "base/clock.hpp"
#include "harness/report.hpp"

namespace farheap::bench {

/// Command-line options. Each variable's value at the time of the call is its default.
struct Flags {
  struct Bytes {
    std::uint64_t* count;
  };
  struct Flag {
    std::string name;
    std::variant<bool*, unsigned*, std::uint64_t*, double*, std::string*, Duration*, Bytes> target;
    std::string help;
  };

  template <class T>
  void add(const char* name, T& value, const char* help) {
    all.push_back({name, &value, help});
  }
  /// Takes sizes such as "512MiB".
  void add_bytes(const char* name, std::uint64_t& bytes, const char* help) {
    all.push_back({name, Bytes{&bytes}, help});
  }

  std::vector<Flag> all;
};

class Scenario {
 public:
  Scenario() = default;
  Scenario(const Scenario&) = delete;
  Scenario& operator=(const Scenario&) = delete;
  virtual ~Scenario() = default;

  virtual void declare(Flags& flags) = 0;
  /// Called on the process's only thread.
  virtual Report run() = 0;
};

struct ScenarioEntry {
  const char* name;
  const char* summary;
  std::unique_ptr<Scenario> scenario;
};

inline std::vector<ScenarioEntry>& scenarios() {
  static std::vector<ScenarioEntry> all;
  return all;
}

template <class S>
struct Registered {
  Registered(const char* name, const char* summary) noexcept {
    scenarios().push_back({name, summary, std::make_unique<S>()});
  }
};

}  // namespace farheap::bench
