// How an operator's call fails.
#pragma once

#include <string>

#include "farheap/errors.hpp"
#include "protocol/control.hpp"

namespace farheap::coordinator {

/// Ends a call with a verdict other than success.
class Refusal : public Error {
 public:
  Refusal(protocol::Verdict verdict, const std::string& message)
      : Error(message), verdict_(verdict) {}
  protocol::OperatorReply reply() const { return {verdict_, what()}; }

 private:
  protocol::Verdict verdict_;
};

}  // namespace farheap::coordinator
