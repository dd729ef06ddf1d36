# A second attack
