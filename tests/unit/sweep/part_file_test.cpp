#include "sweep/part_file.h"

#include <gtest/gtest.h>

#include "io/file.h"
#include "io/temporary_directory.h"

namespace lomond {
namespace {

std::set<std::string> list_names(const ClusterFile& cluster) {
  std::set<std::string> names;
  for (const MachineSpec& machine : cluster.machines) names.insert(machine.name);
  return names;
}

TEST(PartFileTest, HasThePartAsManyOthersAndAllMachinesWithoutStrategies) {
  const TemporaryDirectory directory;
  const Path cluster_file = directory.get_path() / "cluster.toml";
  const Path part_file = directory.get_path() / "runs" / "part.toml";
  std::filesystem::create_directory(part_file.parent_path());
  replace_file(directory.get_path() / R"(se"cr\et)", std::string(32, 's'));
  replace_file(cluster_file, R"(secret_file = 'se"cr\et'
feed = "unicast"
[[machine]]
name = "head"
address = "192.0.2.1"
port = 7500
roles = ["sequencer", "coordinator"]
[[machine]]
name = "worker[1-40]"
roles = ["journal", "engine", "gateway", "host"]
zone = "rack 1"
[[machine]]
name = "spare"
spare = true
)");
  const std::set<std::string> part{"worker1", "worker9", "worker17", "worker25"};
  const std::vector<std::string> candidates{"worker1", "worker2", "worker3", "worker4",
                                            "worker5", "worker6", "worker7"};
  WholeCluster whole = load_whole_cluster(cluster_file);
  write_part_file(part_file, whole, part, candidates);
  const ClusterFile cluster = load_cluster_file(cluster_file);
  const ClusterFile copy = load_cluster_file(part_file);
  EXPECT_EQ(copy.secret, cluster.secret);
  EXPECT_TRUE(copy.is_unicast);
  const std::set<std::string> names = list_names(copy);
  EXPECT_EQ(names.size(), 10U);
  EXPECT_TRUE(std::ranges::includes(names, part) && names.contains("head") && names.contains("spare"));
  EXPECT_EQ(std::ranges::count_if(candidates, [&](const std::string& name) { return names.contains(name); }), 5);
  for (const MachineSpec& machine : copy.machines) {
    const MachineSpec& original = *std::ranges::find(cluster.machines, machine.name, &MachineSpec::name);
    EXPECT_TRUE(machine.has_same_settings(original) && machine.is_spare == original.is_spare) << machine.name;
  }

  // A resumed run needs its former machines, and can attach only if it has no others.
  write_part_file(part_file, whole, {"worker1", "worker9"}, candidates);
  EXPECT_EQ(list_names(load_cluster_file(part_file)), names);

  // A machine that has left the cluster is replaced.
  std::erase_if(whole.cluster.machines, [](const MachineSpec& machine) { return machine.name == "worker9"; });
  write_part_file(part_file, whole, {"worker1"}, candidates);
  const std::set<std::string> later_names = list_names(load_cluster_file(part_file));
  EXPECT_EQ(later_names.size(), names.size());
  EXPECT_FALSE(later_names.contains("worker9"));
}

}  // namespace
}  // namespace lomond
