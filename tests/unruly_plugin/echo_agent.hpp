// An agent whose result is all the values that it was fed.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/agent.hpp"

namespace farheap::testing {

class EchoAgent : public Agent {
 public:
  static std::unique_ptr<Agent> start(std::string_view /*arguments*/) {
    return std::make_unique<EchoAgent>();
  }

  void feed(std::string_view /*key*/, std::string_view value) override { values_ += value; }
  std::size_t result_bytes() const override { return values_.size(); }
  std::string finish() override { return std::move(values_); }

 private:
  std::string values_;
};

}  // namespace farheap::testing
