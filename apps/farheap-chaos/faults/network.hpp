// The network between the processes of one local pool and its clients.
//
// Nodes are named "server-0", "coordinator-1", "etcd-2" and so on. A name that ends in `*` matches
// any ending. Rules reach farheap's processes through their fault injectors, and etcd through a
// relay.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "cluster/local_cluster.hpp"
#include "faults/relay.hpp"

namespace farheap::chaos {

class Network {
 public:
  /// The rules are kept in this file, whose folder must exist.
  explicit Network(std::filesystem::path rules_file);

  /// For `ClusterOptions::before_launch`. The network must outlive the pool.
  void connect(cluster::Launch& launch);

  /// Each is in force when it returns, and lasts until `heal`.
  void block(const std::string& from, const std::string& to);
  void partition(const std::string& one, const std::string& other);
  /// For all that `name` sends and receives, etcd aside. `effects` is such as "loss=0.1 delay=2ms".
  void impair(const std::string& name, const std::string& effects);
  void delay(const std::string& from, const std::string& to, Duration time);
  void heal();

 private:
  struct Rule {
    std::string from;
    std::string to;
    std::string effects;
  };

  void publish(std::vector<Rule> rules);
  void add(std::initializer_list<Rule> rules);
  bool blocked(const std::string& from, const std::string& to);
  /// The URL that stands in for one of etcd's, the same each time.
  std::string relayed(const std::string& url, const std::string& to, const std::string& from);
  std::string peer_that_sent(std::string_view request);
  void reroute(std::string& argument, const std::string& name);

  std::filesystem::path rules_file_;
  std::mutex mutex_;
  std::vector<Rule> rules_;
  /// By real URL and source. The source is empty for a peer URL, which all members share.
  std::map<std::pair<std::string, std::string>, std::string> relayed_urls_;
  /// Members' names, by their relayed peer URLs.
  std::map<std::string, std::string> peers_;
  Relay relay_;
};

}  // namespace farheap::chaos
