//! Finds the placement claim, and assigns the subjects of one node to its partitions.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::profile::{Group, Profile};

/// A claim is shared if at least one subject in this many repeats another's value.
const SHARING_RATIO_MAX: usize = 20;
/// A partition is overloaded above this multiple of the mean load.
const LOAD_FACTOR_MAX: f64 = 1.2;
/// The subjects that justify one more copy of their group's views.
const SUBJECTS_PER_COPY_MIN: usize = 64;
/// As long as an engine retains the views of an offline device.
const SUBJECT_RETENTION: Duration = Duration::from_hours(24);

/// Each role is balanced by itself, so the partitions are even before and after a node's death.
#[derive(Clone, Copy)]
pub(crate) enum Role {
    First,
    Second,
}

pub(crate) struct Directory {
    subjects: HashMap<u64, Subject>,
    groups: HashMap<Group, GroupState>,
    claims: HashMap<u64, ClaimCounts>,
    /// The subjects of each partition, by role.
    loads: [Vec<usize>; 2],
    /// New groups go only to this many partitions.
    used_partition_count: usize,
}

struct Subject {
    groups: Vec<Group>,
    assignment: Option<(usize, Role)>,
    seen_at: Instant,
}

#[derive(Default)]
struct GroupState {
    subject_count: usize,
    /// The partitions that have some of the subjects, and how many.
    partitions: Vec<(usize, usize)>,
}

#[derive(Default)]
struct ClaimCounts {
    subject_count: usize,
    value_count: usize,
}

impl Directory {
    pub fn new(partition_count: usize) -> Self {
        Self {
            subjects: HashMap::default(),
            groups: HashMap::default(),
            claims: HashMap::default(),
            loads: [vec![0; partition_count], vec![0; partition_count]],
            used_partition_count: partition_count,
        }
    }

    /// Gives new groups only to the first `count` partitions. Subjects keep theirs.
    pub fn limit_partitions(&mut self, count: usize) {
        self.used_partition_count = count.clamp(1, self.loads[0].len());
    }

    pub fn get_subject_count(&self) -> usize {
        self.subjects.len()
    }

    /// Of the claims whose values subjects share, the one with the most values.
    pub fn find_placement_claim(&self) -> Option<u64> {
        let shared = self.claims.iter().filter(|(_, counts)| {
            let repeated_count = counts.subject_count - counts.value_count;
            repeated_count > 0 && repeated_count * SHARING_RATIO_MAX >= counts.subject_count
        });
        shared.max_by_key(|&(claim, counts)| (counts.value_count, claim)).map(|(claim, _)| *claim)
    }

    /// Counts the subject's claims, unless they are known.
    pub fn record_subject(&mut self, profile: &Profile, now: Instant) {
        let is_changed =
            |old: &Group| profile.groups.iter().any(|new| new.claim == old.claim && new != old);
        if let Entry::Occupied(entry) = self.subjects.entry(profile.subject_hash)
            && entry.get().groups.iter().any(is_changed)
        {
            let subject = entry.remove();
            self.subtract_subject(subject);
        }
        let subject = self.subjects.entry(profile.subject_hash).or_insert_with(|| {
            for group in &profile.groups {
                let state = self.groups.entry(*group).or_default();
                let counts = self.claims.entry(group.claim).or_default();
                counts.value_count += usize::from(state.subject_count == 0);
                counts.subject_count += 1;
                state.subject_count += 1;
            }
            Subject { groups: profile.groups.clone(), assignment: None, seen_at: now }
        });
        subject.seen_at = now;
    }

    /// Whether this node has served the subject or prefetched its views.
    pub fn has_partition(&self, profile: &Profile) -> bool {
        self.subjects.get(&profile.subject_hash).is_some_and(|subject| subject.assignment.is_some())
    }

    /// A subject keeps its partition, because its views are there.
    pub fn assign_partition(&mut self, profile: &Profile, role: Role, now: Instant) -> usize {
        self.record_subject(profile, now);
        let subject = &self.subjects[&profile.subject_hash];
        if let Some((partition, _)) = subject.assignment {
            return partition;
        }
        let partition = self.choose_partition(&subject.groups, &self.loads[role as usize]);
        for group in &subject.groups {
            let partitions = &mut self.groups.entry(*group).or_default().partitions;
            match partitions.iter_mut().find(|(other, _)| *other == partition) {
                Some((_, count)) => *count += 1,
                None => partitions.push((partition, 1)),
            }
        }
        self.loads[role as usize][partition] += 1;
        let entry = self.subjects.entry(profile.subject_hash);
        entry.and_modify(|subject| subject.assignment = Some((partition, role)));
        partition
    }

    /// The least loaded partition of the subject's group, or of all if the group must be split.
    fn choose_partition(&self, groups: &[Group], loads: &[usize]) -> usize {
        let used_count = self.used_partition_count;
        let least_loaded = (0..used_count).min_by_key(|&index| loads[index]).unwrap_or(0);
        let claim = self.find_placement_claim();
        let group = groups.iter().find(|group| Some(group.claim) == claim);
        let partitions = group.map_or(&[][..], |group| &self.groups[group].partitions);
        let best = partitions.iter().min_by_key(|&&(index, count)| (loads[index], Reverse(count)));
        let Some(&(partition, _)) = best else { return least_loaded };
        let mean_load = loads.iter().sum::<usize>() as f64 / used_count as f64;
        let assigned_count: usize = partitions.iter().map(|(_, count)| count).sum();
        let must_split = loads[partition] as f64 > mean_load * LOAD_FACTOR_MAX
            && assigned_count >= partitions.len() * SUBJECTS_PER_COPY_MIN
            && assigned_count as f64 >= partitions.len() as f64 * mean_load / 4.0;
        if must_split { least_loaded } else { partition }
    }

    pub fn remove_expired_subjects(&mut self, now: Instant) {
        let expired =
            self.subjects.extract_if(|_, subject| subject.seen_at + SUBJECT_RETENTION <= now);
        for (_, subject) in Vec::from_iter(expired) {
            self.subtract_subject(subject);
        }
    }

    fn subtract_subject(&mut self, Subject { groups, assignment, .. }: Subject) {
        if let Some((partition, role)) = assignment {
            self.loads[role as usize][partition] -= 1;
        }
        for group in groups {
            let state = self.groups.entry(group).or_default();
            let counts = self.claims.entry(group.claim).or_default();
            state.partitions.retain_mut(|(partition, count)| {
                *count -=
                    usize::from(assignment.is_some_and(|(candidate, _)| candidate == *partition));
                *count > 0
            });
            state.subject_count -= 1;
            counts.subject_count -= 1;
            if state.subject_count == 0 {
                counts.value_count -= 1;
                self.groups.remove(&group);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::placement::tests::{create_group, create_profile};

    const PARTITION_COUNT: usize = 8;
    const SUBJECT_COUNT: usize = 6000;

    /// Returns the directory, and the distinct pairs of a depot and a partition.
    fn assign_fleet(
        mut choose_depot: impl FnMut(&mut StdRng) -> i64,
        now: Instant,
    ) -> (Directory, BTreeSet<(i64, usize)>) {
        let (mut directory, mut rng) = (Directory::new(PARTITION_COUNT), StdRng::seed_from_u64(1));
        let copies = (0..SUBJECT_COUNT as i64).map(|user| {
            let depot = choose_depot(&mut rng);
            (depot, directory.assign_partition(&create_profile(user, depot), Role::First, now))
        });
        let copies = copies.collect();
        (directory, copies)
    }

    fn assert_balanced(directory: &Directory) {
        let loads = &directory.loads[Role::First as usize];
        let load_max = SUBJECT_COUNT / PARTITION_COUNT * 13 / 10;
        assert!(loads.iter().all(|&load| load <= load_max), "{loads:?}");
    }

    #[test]
    fn finest_shared_claim_places_the_subjects() {
        let (directory, copies) = assign_fleet(|rng| rng.random_range(0..100), Instant::now());
        assert_eq!(directory.find_placement_claim(), Some(create_group("depot", 0).claim));
        assert!(copies.len() <= 105, "{} copies of 100 depots", copies.len());
        assert_balanced(&directory);
    }

    #[test]
    fn only_a_group_with_a_third_of_the_fleet_is_split() {
        let (directory, copies) =
            assign_fleet(|rng| rng.random_range(-49..=100).max(0), Instant::now());
        let other_count = copies.iter().filter(|(depot, _)| *depot != 0).count();
        assert!(other_count <= 105, "{other_count} copies of 100 small depots");
        assert_balanced(&directory);
    }

    #[test]
    fn subjects_of_a_single_group_use_every_partition() {
        assert_balanced(&assign_fleet(|_| 0, Instant::now()).0);
    }

    #[test]
    fn limit_on_the_partitions_applies_only_to_new_groups() {
        let (mut directory, now) = (Directory::new(PARTITION_COUNT), Instant::now());
        let assign_regions = |directory: &mut Directory, regions: std::ops::Range<i64>| {
            BTreeSet::from_iter(regions.map(|region| {
                directory.assign_partition(&create_profile(region, 20 * region), Role::First, now)
            }))
        };
        assert_eq!(assign_regions(&mut directory, 0..16).len(), PARTITION_COUNT);
        directory.limit_partitions(2);
        assert_eq!(assign_regions(&mut directory, 16..32), BTreeSet::from([0, 1]));
        assert_eq!(assign_regions(&mut directory, 0..16).len(), PARTITION_COUNT);
    }

    #[test]
    fn subject_keeps_its_partition_until_it_expires() {
        let now = Instant::now();
        let (mut directory, _) = assign_fleet(|_| 0, now);
        let later = now + SUBJECT_RETENTION / 2;
        assert_eq!(directory.assign_partition(&create_profile(0, 0), Role::Second, later), 0);
        directory.remove_expired_subjects(now + SUBJECT_RETENTION);
        assert_eq!(directory.loads.concat().iter().sum::<usize>(), 1);
        assert_eq!((directory.groups.len(), directory.find_placement_claim()), (3, None));
    }
}
