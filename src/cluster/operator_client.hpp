// Makes operators' calls to whichever coordinator leads. Calls block.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "transport/address.hpp"
#include "transport/credentials.hpp"

namespace farheap::cluster {

class OperatorClient {
 public:
  /// `pool` lists the coordinators' addresses, separated by commas.
  OperatorClient(const std::string& pool, transport::Credentials secret);

  /// Takes and returns JSON. Throws `Unavailable` at the timeout, saying what each coordinator last
  /// said, and for a refusal the error that fits it. For up to `longest_work`, the timeout starts
  /// afresh whenever the leader says that it is still at work.
  std::string call(const std::string& command, const std::string& arguments, Duration timeout,
                   Duration longest_work = {}) const;

 private:
  std::vector<transport::Address> coordinators_;
  transport::Credentials secret_;
};

}  // namespace farheap::cluster
